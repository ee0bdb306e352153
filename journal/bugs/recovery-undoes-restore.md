# A failed recovery undid a completed `restore`

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** `up` started the servers for a waiting `restore`, which printed `Restored`. `up` then could not write its checkpoint, and its
  rollback undid the restore.
- **Cause:** `up` required a checkpoint of a model that had just been loaded from one, and that no worker had changed.
- **Fix:** It takes none if `restore` has recorded its checkpoint in model.json since the recovery began. `up --restore` takes none either.
- **Cost:** None. If `up` is killed before it serves, the restore must still be repeated, with the command that the next `up` prints.
- **Test:** tests/cluster/test_local_recovery.py: `test_restore_that_completes_during_a_failed_recovery_needs_no_repetition`. It had expected the first
  `up` to fail and the second to succeed; it now requires the first to succeed, and checks the restored row.
