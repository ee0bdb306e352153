# Saves that SIGKILL interrupts

**Problem.** Servers that had written 2.4 times the model within the grace period kept no range ([the bug](bugs/slow-save-lost-every-range.md)).

| Option | Disk rate for 4 GB and 50 GB per server in 30 s (calculated) | Verdict |
|---|---|---|
| All replicas at once, one marker | 133 MB/s, 1.7 GB/s | What failed. |
| One copy first, a marker per range | 44 MB/s, 560 MB/s | Needs a new kind of file and new states in the map, since "stopped" is a state of a server. |
| One copy first, one marker that is replaced | The same | Chosen. No format changes, and a missing snapshot is a case that rebuilds had already. |
| A save that always runs in the background | 256 MiB at the stop, at any size | Not built. It writes 77 to 154 MB/s per server throughout training. |

**The order.** `compute_snapshot_rank` gives rank 0 to the head of the *planned* chain. The current head would be wrong: servers that stop together leave their chains one after another,
and the last would head everything. Without the planned head, the range id picks one of the members, so a pair divides such ranges evenly. The tiers are
per process, because the threads share the disk.

**What a partial marker must not hide.** With a marker, a rebuild reads only the listed files. The first idea, to list whatever is finished, would have hidden the logs of synced
epochs and of joiners, and a missing log looks like an epoch without entries. So replicas with logs are saved before the first marker. A process whose ranges all sync
writes no partial marker, and needs none: its finished snapshots count after a crash.

**Epochs that nobody adopted.** When all servers stop together, the managers often hear one first, and give the other two a synced epoch. A rebuild from the first server's file
needs their logs of it, and used to count a member's log only together with its snapshot. The next process therefore reports the ranges that a marker
lacks. By the rule above, their logs are empty.

**What remains.** 50 GB per server at 125 MB/s need 133 s for one copy. The default grace period of the Helm chart and the systemd unit covers that, and 30 s do not.
