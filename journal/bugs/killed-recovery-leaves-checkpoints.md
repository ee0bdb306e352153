# Each killed recovery left a checkpoint directory

- **Found by:** an independent, model-run check of the operator's tools, as a lead.
- **Symptom:** If `up` was killed during the checkpoint of a recovery, nothing ever removed that checkpoint's files.
- **Cause:** Only etcd listed the checkpoint, and the rollback of the recovery restored etcd.
- **Fix:** `up` first adds the name to model.json. The next recovery removes the listed checkpoints without a manifest before it starts a
  node. Once the checkpoint is saved, `up` removes the name: a check of the first version showed that later clusters expired it although
  its own had crashed.
- **Cost:** Two or three writes of model.json per recovery.
- **Test:** tests/cluster/test_local_recovery.py: `test_checkpoints_of_killed_recoveries_are_removed`,
  `test_later_clusters_keep_the_recovery_checkpoint_of_one_that_crashed`
