# A pause and two crashes lost acknowledged pushes

**Found by** an independent, model-run check of the promises.

**Symptom.** On three servers with memory durability, one was paused and evicted. The other two acknowledged pushes and then
crashed. The range was reported lost, although only two servers had failed.

**Cause.** With no replacement, a range acknowledged entries that were in the memory of only two servers. The same held with
no memory for a replacement, after a stop and after false crash verdicts. A full joiner log, or 16 failed replacements, also
made a range forget a former member whose crash verdict could be wrong.

**Fix.** One rule: an epoch with fewer than three participants is *synced*, and its participants sync each entry before it is
acknowledged (`ClusterMap::record_serving_epoch`, `SyncedEpochWriter`).

- A member starts with a log, so that requests need not wait for a snapshot. A rebuild replays it on the former member's replica.
  A snapshot, written meanwhile and compacted like those of disk durability, then takes over.
- A rebuild compares the directories of both members, as with disk durability. Each process leaves a start marker, which tells
  a directory in which nothing was acknowledged from a destroyed one. Servers therefore always lock their directories.
- A former member is forgotten only once all members have snapshots that supersede it. A long history of failed joiners makes the
  epoch synced too, which bounds the map.

**Cost.** Each request of a range without a third participant waits for a sync, and its members write a snapshot. Without disk
space such a range answers `RETRY`, and so does one whose joiner cannot write its log. A range with three participants writes
nothing, except that a joiner whose log is on disk already continues it there.

**What remains.** If both disks are destroyed, the range waits and is reported lost after `remove --accept-data-loss`. No design
survives that and also trains on two machines.

**Tests.** `simulation/scenarios/synced_epoch_test.cc` and `cluster/test_synced_epochs.py`. The simulator no longer counts
an unreplaced, forgotten or stopped server as a failure, and catches the seeded bugs `no_synced_epoch` and `no_member_log`.
