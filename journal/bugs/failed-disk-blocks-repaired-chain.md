# A failed disk blocked a repaired chain, and healthy servers were evicted for it

- **Found by** a model-run reading of [an earlier fix](synced-files-lack-configuration.md), and on real processes by an independent, model-run
  check of the servers.
- **Symptom.** A disk failed during a synced epoch. After the third server had returned, the chain never synced, and the managers
  evicted mostly its healthy members, in a loop.
- **Cause.** Each member waits until it has stored the map that ends the repair. With memory durability a write error was no reason for an
  eviction, so the diagnosis of an unexplained stall blamed a neighbour. The wait was also skipped if the repaired chain had a joiner at once.
- **Fix.** A server that fails for 0.5 s to replace such a map is evicted with its error, and stays out until it has stored one. A member's write
  error explains a stall. A complete chain waits also with joiners, and so does an incomplete one whose tail has no synced files.
- **Cost.** With three servers, the other two sync until that disk works again. If the failed disk is the tail's, pushes wait for the end of the copy.
- **Tests.** `SyncedEpoch.ASurvivorThatCannotStoreTheMapDoesNotBlockTheRepairedChain`, `SyncedEpoch.AMembersFullDiskGetsNoOtherServerEvicted` and
  `StoredMapTest`.
