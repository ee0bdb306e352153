# The map and the catalog beside synced files could be outdated

- **Found by** a model-run reading of the code. It was not reproduced with real processes: a loss needs all servers of a range to crash,
  and etcd to lose its records.
- **Cause.** Two rules ignored synced files. When a third server joined, the members acknowledged pushes from memory while their
  stored map still described the files as complete. And only thread 0 has the catalog, but stored it only for files of its own, and
  confirmed changes before they were stored.
- **Fix.** A tail with inherited files, or whose stored map relies on synced files, acknowledges only once it has stored the map of
  the epoch. When the repair ends, every member with such a map delays the SYNC until then, because the new tail has no files. While a rebuild may need
  a server's synced files, all its threads store their configuration, and it confirms only stored catalog changes.
- **Cost.** During such a repair, each new epoch and each catalog change waits for a synced write, and so for a writable disk.
- **Not covered.** During a copy from a tail with synced files, only the map of that tail is awaited.
  Another thread does not wait for the first write of thread 0.
- **Tests.** `SyncedEpoch.TheNextEpochAcknowledgesNothingWhileTheStoredMapCallsTheFilesCurrent` and
  `TheFirstThreadStoresTheCatalogForTheSyncedRangesOfOtherThreads`.
