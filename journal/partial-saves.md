# Saves that SIGKILL interrupts

**Problem.** Servers that had written 2.4 times the model within the grace period kept no range ([the bug](bugs/slow-save-lost-every-range.md)).

| Option | Disk rate for 4 GB and 50 GB per server in 30 s (calculated) | Verdict |
|---|---|---|
| All replicas at once, one marker | 133 MB/s, 1.7 GB/s | What failed. |
| One copy first, a marker per range | 44 MB/s, 560 MB/s | Needs a new kind of file and new states in the map, since "stopped" is a state of a server. |
| One copy first, one marker that is replaced | The same | Chosen. No format changes, and a missing snapshot is a case that rebuilds had already. |
| A save that always runs in the background | 256 MiB at the stop, at any size | It writes 77 to 154 MB/s per server throughout training, so it was [built later](background-save.md) only for what does not fit. |

**The order.** `compute_snapshot_rank` gives rank 0 to the head of the *planned* chain. The current head would be wrong: servers that stop together leave their chains one after another,
and the last would head everything. Without the planned head, the range id picks one of the members, so a pair divides such ranges. The tiers are
per process, because the threads share the disk.

**What a partial marker must not hide.** With a marker, a rebuild reads only the listed files, and a missing log looks like an epoch without entries. Joiner logs are therefore
saved first. For a range whose snapshot is unfinished, the marker lists the logs of its synced epochs, and the stop keeps those from ending in a snapshot. The next process reports
such ranges, because the managers used to count a member's log only together with its snapshot. That also covers the synced epoch that nobody has adopted, which the managers often
create when all servers stop together.

**The first attempt failed.** It saved every replica that had a log before the first marker, and relied on the files of synced ranges counting after a crash. An independent, model-run
check sent SIGTERM 20 to 300 ms apart, so that the last two servers synced all ranges and wrote no marker: 8 of 24 ranges were lost. A final snapshot that no synced
epoch had begun named epoch 1, so it did not count. With more servers, replicas with logs delayed the marker. My test had paused the managers, and had too few ranges.

The range id modulo 2 can also give one member of a pair all ranges of the third server, so that it needs two thirds of its save. Hashing the id was tried and undone: the other
timing made seed 1 of `MemoryLimit.ARestartedServerRelievesASpareThatIsTooSmall` exceed the bound of 2 s by 0.09 s. Its pushes were being refused for memory, about 200 ms apart; that was not diagnosed further.

**Measured.** Three servers of 4.1 GB, with writes limited to 125 MB/s and SIGKILL after 30 s: each had listed 42 or 43 of its 64 snapshots, and every row returned.

**Later.** The modulo gave way to a hash after all, because it [lost ranges](bugs/staggered-stop-lost-ranges.md). A grace period that is too short for one copy has a [background save](background-save.md).
