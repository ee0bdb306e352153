# A recovery failed because a later checkpoint had expired its own

- **Found by:** an independent, model-run check of the control plane.
- **Symptom:** With checkpoints that took longer than their interval, a recovering `up` sometimes failed with "No such file or directory".
- **Cause:** A manager's checkpoint began later, finished first, and removed the files of the one that `up` was writing.
- **Fix:** `up` and `drain` accept that later checkpoint, which holds everything that theirs would have held.
- **Rejected:** Never expiring a started checkpoint. Those of crashed managers would fill the disk.
- **Cost:** One read of etcd after a failure. A manager whose checkpoint is expired in this way still logs an error.
- **Test:** tests/cluster/test_local_recovery.py: `test_recovery_succeeds_if_a_later_checkpoint_has_expired_its_own`
