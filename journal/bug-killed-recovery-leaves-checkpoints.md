# Each killed recovery left a checkpoint directory

- **Found by:** an independent, model-run check of the operator's tools, as a lead.
- **Symptom:** If `up` was killed during the checkpoint of a recovery, nothing ever removed that checkpoint's files.
- **Cause:** Only etcd listed the checkpoint, and the rollback of the recovery restored etcd.
- **Fix:** `up` first adds the name to model.json. The next recovery removes the listed checkpoints without a manifest before it starts a
  node. A complete one stays until a final checkpoint expires it.
- **Cost:** One or two writes of model.json per recovery.
- **Test:** tests/cluster/test_local_recovery.py: `test_checkpoints_of_killed_recoveries_are_removed`
