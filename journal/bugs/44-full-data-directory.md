# `up` and `down --output` failed badly on a full disk

- **Found by:** an independent, model-run check of earlier leads.
- **Symptom:** `up --detach` left an unrecorded etcd that blocked every later `up`. `down --output` failed with the advice to
  pass `--output`.
- **Cause:** A node was started before its pid could be recorded, and the new model.json needed a free block.
- **Fix:** A node whose pid cannot be recorded is killed, and unrecorded nodes are found through `nodes.lock`. The start
  allocates the file that becomes model.json.
- **Later find:** etcd's members exit when their database cannot grow. The start therefore also allocates `space.reserved`,
  of 8 MiB, which is removed before the final checkpoint.
- **Cost:** 16 KiB. A copy-on-write file system may still need free space.
- **Test:** tests/cluster/test_local_model.py: `test_recovery_that_cannot_write_leaves_nothing_running`,
  `test_down_with_output_works_on_a_full_data_directory`
