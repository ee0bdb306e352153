# A save that runs ahead of the signal

**Problem.** One copy of every range takes a third of each server's replicas. For 50 GB at 125 MB/s that is 133 s, and schedulers give 30 s.
The ranges that [the partial save](partial-saves.md) did not reach were lost.

| Option | Verdict |
|---|---|
| Refuse rows that cannot be saved in time | It caps a server at 10 GB on such a disk, which refuses ordinary use. Not built. |
| Always save in the background | The main job would write 77 to 154 MB/s per server for nothing (calculated). Not built. |
| Save in the background, and give up when the disk falls behind | The busiest clusters would lose their model. Not built. |
| **Save only the excess in the background, and let pushes wait for the disk** | Chosen. It reuses the early snapshot of a drain and the push limit of synced epochs. |

**When it is active.** A server adds up the ranges of which it is the first writer. Up to 60 MB per second of the grace period it does nothing, so the main job's
1.25 GB stay below the 1.8 GB of the default. Above that it writes a synced probe for at most 0.5 s, up to three times, and keeps the best rate, divided by the servers on the file system.
Ranges get a snapshot until the others fit in 60% of the period. A range under repair starts none on a substitute, so a failover adds no disk load.

**Two details.**
- A snapshot gains one step per sync, however many entries that sync covers. Behind a full backlog it would get 1/64 of the disk. Pushes therefore also wait while the entries
  exceed half of the copied rows.
- When one of three servers stops, the other two enter a synced epoch, which used to discard early snapshots. It now continues them. Until such a file names the
  synced epoch it names epoch 1, which a rebuild already treats as no snapshot.

**Measured.** Three servers of 3 GB, writes limited to 125 MB/s each, SIGTERM 0.3 s apart under load, and SIGKILL after 3 s, where one copy needs 8 s. One Python worker
pushed Zipf ids of 1 KiB rows, and every row was checked. One run each, while builds overloaded the machine.

| | Before | With the background save |
|---|---|---|
| Ranges lost | 12 of 12 | 0 |
| 200 rows every 10 ms: push p50, p99 | 1.7 ms, 7.5 ms | 3.7 ms, 14.4 ms |
| 4,000 rows without a pause: throughput, p99 | 203 MB/s, 45 ms | 200 MB/s, 38 ms |
| Snapshot files per server | 0 | 2.6 GB |

**Later.** The threshold of 60 MB/s [lost models](bugs/slow-disk-was-never-measured.md), and is now 2.4 MB/s. A full disk [suspends the save](bugs/full-disk-stalled-background-save.md).

**What remains.** After a restart, split, merge or move, the excess is unsaved until the disk has written it: about 115 s for 50 GB (calculated). `status` is not healthy meanwhile.

| Option | Verdict |
|---|---|
| Hold pushes back until it has caught up | It saves nothing, because the earlier rows are as unsaved as the new ones, and it breaks the bound of 2 s. |
| Keep the previous first writer's snapshot until the next is complete, and continue the files of a synced epoch or a split | It would close the window for planned changes. It needs an agreement between servers, and markers with several files per range. Not built. |
| Three background copies | Only that covers a repair after a crash, at three times the writes. That is disk durability. |

**What no design prevents.** A push that is acknowledged from memory reaches a disk only if time remains for the write. So these lose ranges with memory durability:

- SIGKILL comes earlier than `--grace-period` says, on all members of a range. A Kubernetes node's shutdown sends the same SIGTERM as a pod's deletion, but may grant less time.
  One node or zone is a tolerated failure. Syncing a range whose members all drain would cover more of these cases, though not a short notice. It was not built.
- The disk is slower at the stop than when it was measured, as when many machines share a file server.
- One of three members crashes, and the other two crash before their first snapshots. That is a third crash before the repair. The pair writes in opposite orders, so the window is
  the time for half to two thirds of a server's rows: 16 to 21 s for 4 GB at 125 MB/s (calculated).
