# Repairs and drains gave servers more replicas than they could save

- **Found by** independent, model-run checks of replication and of stops.
- **Symptom.** Twelve servers on disks of 1.5 times their replicas got SIGINT or SIGTERM 0.3 s apart, or started 0.5 s apart and were stopped again. A few received
  most ranges, their stops hung on `ENOSPC`, and SIGKILL lost up to 26 of 64 ranges in the second case.
- **Cause.** The managers checked a joiner's memory, but not its disk. Each finished repair made a stopped server's files obsolete.
- **Fix.** Twice a second, a file thread of each server measures the free space and the cluster's snapshots in its data directory. Servers with the same boot id and
  device share one budget. A server gets a replica *beyond its own share of the ring* only if 95% of that space holds it and one more, in three cases:
  - a repair of a range that belongs to a stopped, stopping or draining server which has saved it or can;
  - a planned move away from servers that can save their replicas;
  - a drain, which is refused with the reason. After SIGTERM the server then saves.
- **Exceptions.** After a crash or an eviction, and when a member's own disk is full, a third copy in memory comes first, as before.
  Write errors count only after 10 s. The first version took any for a full disk, and overfilled servers whose synced snapshots had briefly met their stop files.
- **Cost.** On such disks, the ranges of one stopped server sync to disk instead of moving, and a range with two stopped servers may wait for one of them.
  A heartbeat has 25 more bytes. No stored format changed.
- **Not detected.** Servers that share an NFS export across machines, or one disk through separate overlay mounts, each count its whole free space.
- **Open.** Training may fill such a disk with synced entries, since a range compacts only beyond 4 MiB. On disks of 100 MB, 1.33 times the replicas, it stalled for 10 s. The
  repair then ignored the space, and a later stop hung: `test_stop_fits_after_training_without_a_stopped_server`.
- **A second cause.** An independent, model-run check saw the staggered start hang in 2 of 13 runs. Four synced snapshots had begun beside those of earlier synced epochs,
  and failed together in every retry. A stop now cancels such snapshots, and writes them in turn.
- **Also found by that check.** [Three stalls](stalls-for-disk-space.md).
- **Reruns.** The scripts passed with SIGINT 0.1 and 0.5 s apart, SIGTERM 0.3 s apart, factors of 1.0 to 1.5, a training worker, and a staggered start. They had to wait 1 s
  after shrinking the disks: with factor 1.0, a signal before the next measurement still overfilled them in two of two runs.
- **Tests.** `tests/cluster/test_save_space.py` and `test_stop_after_a_staggered_start_needs_space_for_one_save`.
- **Replaced** by [one capacity](../one-capacity.md).
