# A stop soon after a restart needed space for two saves

**Found by** an independent, model-run check of replication.

**Symptom.** Twelve servers had disks of 1.2 times their memory. They were stopped, started, and stopped again while the copies of the
repair still ran. Several got `ENOSPC` and never exited. After SIGKILL, 11 to 18 of 64 ranges were lost.

**Cause.** The files of a stop stay until their range has three members, and the second stop wrote each rebuilt replica beside them.
Without its marker, a server's joiner logs could not be used either.

**Fix.** A stop removes a range's earlier snapshots once its new one and the map are durable. If a snapshot that a marker lists is missing,
a rebuild reads a complete snapshot of the same arc that a later process has left in the directory, and that file is kept as long as the missing
one would be. So a crash before the new marker loses no input of a rebuild. Unless both saves fit, a process writes these replacements one at a time.

**Rejected.**

- Removing the old snapshot first, or without the fallback, leaves neither file usable until the marker exists.
- An early marker that grows would hide the synced files of a server that then crashes, because only listed files count.
- Leaving the snapshots of a synced epoch running filled the disk. A staggered stop creates such an epoch, so they are cancelled and written in turn.

**Left open**, and [fixed later](repairs-ignore-disk-space.md). If some servers start later, even by 0.2 s, the repair gives their ranges to others whatever their disk space. One such server needed
21 files on a disk for 20, and none of them was superseded. The script still hung in 2 of 11 runs, on one or two servers. No range was lost in the
six runs that checked, but three hung servers of one range would still lose it. See `test_stop_after_a_staggered_start_needs_space_for_one_save`.

A later independent, model-run check found that the snapshots of 0.2.0, whose markers list no files, are never replaced. A stop during the repair
after an upgrade hung in three of three runs. See [its fix](upgrade-stop-space.md).

**Cost.** On a disk without space for both saves, such a stop writes with one thread. No format changed.

**Tests.** `test_repeated_stops_during_the_repair_need_space_for_one_save` and `SecondStop.ACrashBeforeTheMarkerLeavesAUsableSnapshotOfEachRange`.
