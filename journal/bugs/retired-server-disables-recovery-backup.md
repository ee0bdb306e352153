# A retired server disabled the recovery backup

- **Found by:** an independent, model-run check of the commands.
- **Symptom:** An external server was drained, its directory deleted, and its process killed 2 s later. No later recovery had a backup, so a crash
  during `up` lost the model of the stop.
- **Cause:** The deletion made the running server look unlinked. Since 0cd59c3, an ended server keeps `has_unlinked_server` set.
- **Fix:** The launcher remembers the processes that it has seen linked, and ignores them once they have ended and no range references them.
- **Open:** A retired server with a copy of the cluster file still needs `chainps remove`. It may restart during a recovery, and ignoring it
  [stalled the next `up`](recovery-omits-external-servers.md). So does a linked one that runs without its directory until the launcher ends.
- **Cost:** A second listing of each external directory, twice a second.
- **Test:** `test_recovery_has_a_backup_if_a_drained_server_outlived_its_directory`
