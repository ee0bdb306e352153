# A restarted cluster needed space for five checkpoints

- **Found by:** an independent, model-run check of earlier leads.
- **Symptom:** After `down` and `up`, all checkpoints failed on a disk that had the documented space for three.
- **Cause:** The new cluster's etcd did not list the earlier checkpoints, so they did not expire.
- **Fix:** `up` writes them into the new cluster's checkpoint history.
- **Cost:** None.
- **Test:** tests/cluster/test_local_model.py: `test_periodic_checkpoints_replace_those_of_earlier_starts`
