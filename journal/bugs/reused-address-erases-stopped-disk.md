# With disk durability, a reused address made a stopped server's disk count as empty

- **Found by** an independent, model-run check of replication.
- **Symptom.** After `chainps stop`, a new server got the address of one of a range's two members, and the other started on a backup. Old rows were served,
  also after the intact directory had returned.
- **Cause.** [The rule that only an explicit name identifies a stopped server](stopped-server-returns-empty.md) applied only to memory durability.
- **Fix.** Such a disk may return, so a single other disk does not decide without it. Two still do, as before, unless they end before
  [the index in the map](restarted-manager-accepts-old-directory.md).
- **Regression.** An independent, model-run check found that every range then waited if one of three unnamed servers returned empty after `chainps stop`,
  which itself leaves an epoch of two members. One disk decides again if it reaches the index in the map.
- **Cost.** Without such an index, the range waits for `remove --accept-data-loss`. As after crashes, an old disk passes if it lacks at most the last 50 ms.
- **The simulator** met that regression with seed 70005752, which now passes with unnamed servers. Half of its random runs use explicit names.
- **Test.** `RebuildFromFiles.OnlyTwoDisksDecideWithoutAStoppedServerWhoseAddressIsReused`.
