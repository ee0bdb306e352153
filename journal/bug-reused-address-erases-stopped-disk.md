# With disk durability, a reused address made a stopped server's disk count as empty

- **Found by** an independent, model-run check of replication.
- **Symptom.** After `chainps stop`, a new server got the address of one of a range's two members, and the other started on a backup. Old rows were served,
  also after the intact directory had returned.
- **Cause.** [The rule that only an explicit name identifies a stopped server](bug-stopped-server-returns-empty.md) applied only to memory durability.
- **Fix.** Such a disk may return, so a single other disk does not decide without it. Two still do, as before, unless they end before
  [the index in the map](bug-restarted-manager-accepts-old-directory.md).
- **Cost.** A range of two members waits for `remove --accept-data-loss` if a stopped one without `--name` really returns empty.
- **The simulator** met that wait with seed 70005752, because its servers were named by their addresses. Its random runs with disk durability, and half of
  the others, now use explicit names, and still demand a repair without an operator.
- **Test.** `RebuildFromFiles.OnlyTwoDisksDecideWithoutAStoppedServerWhoseAddressIsReused`.
