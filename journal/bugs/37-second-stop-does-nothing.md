# A second `LocalCluster.stop()` did nothing

- **Found by:** an independent, model-run check of the clients.
- **Symptom:** After a failed save, the next `stop()` returned without saving or stopping.
- **Cause:** `stop()` ran a finalizer, which runs only once.
- **Fix:** `stop()` signals the launcher until that has exited.
- **Cost:** None.
- **Test:** tests/cluster/test_local_model.py: `test_second_stop_of_a_local_cluster_saves_after_a_failure`
