# A container's host, or a linked copy, could destroy a local cluster

- **Found by:** an independent, model-run check of this release's fixes, and a reading of the code.
- **Symptom:** A `cp -al` copy, or a command on the host of a container, took the running nodes for its own leftovers. A copy
  with a linked `checkpoints` directory expired the original's final checkpoint.
- **Cause:** The lock file's inode, and the names in model.json, were taken as proof of ownership.
- **Fix:** A lock holder counts only in the same PID namespace and under the same path. A copy owns no checkpoint behind a
  link.
- **Later find:** a `cp -al` copy also shared `model.json.reserved`, which is written in place. It is now replaced if it has
  a second link (`test_down_writes_to_no_file_that_a_copy_shares`).
- **Cost:** None.
- **Test:** tests/cluster/test_local_model.py: `test_commands_on_a_hard_linked_copy_leave_the_original_running`,
  `test_commands_from_the_host_leave_the_cluster_of_a_container_running`,
  `test_copy_removes_no_checkpoint_that_it_shares_with_the_original`
