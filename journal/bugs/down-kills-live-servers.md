# `down` killed the live servers of a cluster with a lost range

- **Found by:** an independent, model-run check of the core.
- **Symptom:** Two servers had crashed in a synced epoch, and the third held the last pushes in its joiner log. `down` killed it,
  and the model could no longer be recovered.
- **Cause:** The launcher took a lost range for final, which it has not been since synced epochs.
- **Fix:** The live servers save their replicas and logs first. `down` still exits with 1.
- **Cost:** Such a `down` writes the servers' memory to disk. `--discard` skips that.
- **Test:** tests/cluster/test_local_model.py: `test_down_lets_the_live_servers_save_although_a_range_is_lost`
