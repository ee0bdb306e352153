# After `restore` on a local cluster, a crash was hidden and the undone model advised

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** After `stop`, `restore` and a later crash of all servers, `down` exited with 0. `up` then printed a command that restored a
  checkpoint of the run that the restore had undone.
- **Cause:** The replaced cluster's stop markers stay, and counted as saves. `restore` did not update model.json.
- **Fix:** Only the markers of the cluster in a directory's stored map count. `restore` records its checkpoint before it admits workers.
- **Cost:** Counting markers reads each server's stored map.
- **Test:** tests/cluster/test_local_model.py: `test_crash_after_a_restore_is_reported_with_the_restored_checkpoint`
