# Servers that were signalled seconds apart lost ranges

**Found by** an independent, model-run check of stops, with 4 or 5 servers on slow disks and SIGTERM up to 2.5 s apart.

**Symptom.** Ranges were lost although the grace period covered 57 to 71% of each server's replicas, and a third should suffice.

**Causes.**
1. While the first server saved, the managers repaired its ranges and forgot it. Its snapshots no longer counted, and the last three servers had to write the whole model.
2. Without its planned head, a range's first writer was its id modulo the number of members. That changes when another member leaves, so two servers that stopped
   in different epochs each left the range to the other.

**Fix.**
1. The promotion that would end a repair waits while a former member is saving, at most until the map has been idle for 10 s. The copy runs as before, and any
   further failure promotes the joiner. Joiner logs then live longer, and a stop writes them first. Beyond 1/32 of the server's bytes they go to disk at once.
2. The first writer is chosen by rendezvous hashing, which no other member's departure changes. Ranges that a former member may have saved come after the others.

**Tests.** `InterruptedSave.ServersThatStopInTurnNeedToSaveOnlyTheRangesThatTheyHeaded`, `InterruptedSave.ASaveThatNeverEndsDelaysARepairOnlyUntilTheMapIsIdle` and `SnapshotRank`.

**Measured.** With 4 or 5 servers, the check lost ranges in 5 of 16 rounds before, and in 1 of 39 afterwards. In that round a server headed 3 of 12 ranges,
which took about 80% of its grace period before any log. Its disk wrote 1 MB/s, far below what a [background save](../background-save.md) assumes.

**Cost.** A server that stops without a complete drain is replaced only after its save. If that takes over 250 ms, pushes to its ranges may wait for a joiner's disk
until the repair ends. Completed drains still move their replicas to the servers that are signalled later, which only the background save covers.
