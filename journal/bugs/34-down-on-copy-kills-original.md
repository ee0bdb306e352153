# `down` on a copied directory killed the original cluster

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** `up` on the copy advised `down`, and `down --discard` there ended the original and lost its model.
- **Cause:** The copied processes.json named the original's pids.
- **Fix:** Recorded pids count only in the same boot, and only if the directory has its original path or the processes hold
  its `nodes.lock`.
- **Cost:** None.
- **Test:** tests/cluster/test_local_model.py: `test_commands_on_a_copy_leave_the_original_running`
