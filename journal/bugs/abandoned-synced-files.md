# Servers deleted the synced files of an abandoned map

- **Found by** an independent, model-run check of the core.
- **Symptom.** With memory durability, two servers crashed in a synced epoch, and the cluster continued from an
  [undetectable rollback](18-19-abandoned-history.md). Restarted on their directories, they joined it and deleted the newer rows.
- **Cause.** `HistoryGuard` counted only disk ids and stop markers as data of an earlier process, not the files of a synced epoch.
- **Fix.** Those count too, so the servers keep them and stop the cluster.
- **Test.** `ForkedHistory.CrashedServersKeepTheFilesOfASyncedEpochThatTheClusterHasAbandoned`.
