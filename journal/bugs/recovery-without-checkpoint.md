# A recovery deleted the saved model although its checkpoint had failed

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** A local cluster with memory durability had stopped into its servers' files. The next `up` could not write its checkpoint,
  warned and served; `LocalCluster` did not show the warning. A crash of all servers then lost the whole model.
- **Cause:** `up` removed the [recovery backup](crash-during-recovery.md) whether or not a checkpoint replaced it.
- **Fix:** `up` returns to the backup and fails. The error names the remedies, including `--allow-unsaved-model`, which selects the former
  behavior, so that a nearly full disk locks nobody out. A failure to remove *older* checkpoints is now only a warning.
- **Also fixed:** A check of the fix started a new `chainps server` before such an `up`. It kept the map of the undone recovery, which blocked
  the next one. `up` now refuses a recovery with a backup while such a server runs (`test_recovery_refuses_to_start_beside_a_new_external_server`).
- **Rejected:** Keeping the backup while serving. The usual cause is a full disk, on which the backup would prevent the next save, and a
  return to it would drop acknowledged pushes.
- **Cost:** A recovery needs space for one checkpoint beside the servers' files, or the option.
- **What remains:** If the cluster has a server from `chainps server`, there is no backup, because `up` can neither find nor roll back that
  server's directory. Its servers outdate their files before the checkpoint can fail, so a refusal would protect nothing.
- **Test:** tests/cluster/test_local_recovery.py: `test_recovery_that_cannot_take_a_checkpoint_fails_and_keeps_the_model`,
  which now requires the refusal, and `test_recovery_without_a_checkpoint_serves_with_the_printed_command`.
  `test_crash_during_a_recovery_with_an_external_server_keeps_the_model_of_the_stop` is an expected failure.
