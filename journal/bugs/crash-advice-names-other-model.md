# After a crash, `up` advised restoring another cluster's checkpoint

- **Found by:** an independent, model-run check of the control plane.
- **Symptom:** Two data directories linked `checkpoints` to one directory. After a crash, the printed command restored the other model.
- **Cause:** `up` took the newest automatic checkpoint since its start, whichever cluster had written it.
- **Fix:** model.json records the address of the cluster's first manager, and only checkpoints whose manifest names it count.
- **Cost:** None.
- **What remains:** The port is one of 20,000, so a cluster that starts while the other is down can draw the same one. A cluster that an earlier release
  started has no recorded address.
- **Test:** tests/cluster/test_local_model.py: `test_up_advises_no_checkpoint_of_another_cluster_in_a_linked_directory`
