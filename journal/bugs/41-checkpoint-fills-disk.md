# A checkpoint that did not fit stopped training

- **Found by:** an independent, model-run check of earlier leads.
- **Symptom:** It wrote until ENOSPC, so the servers' logs and etcd on the same disk failed too.
- **Cause:** Nothing kept space for them.
- **Fix:** A checkpoint other than a final one fails before it uses the last 256 MiB of a disk, or 5% of a smaller one.
- **Ended etcd members:** Only `down` restarted those of a local cluster. The launcher now does so after 2 s, unless `local kill`
  ended them. After such a restart the managers may wait for a crashed server, which `down` therefore restarts too.
- **Cost:** That space, and one statvfs per 512 KiB.
- **Test:** tests/cluster/test_command_outcomes.py: `test_checkpoint_leaves_free_space_for_other_files`;
  tests/cluster/test_local_model.py: `test_local_cluster_restarts_an_etcd_member_that_has_ended`,
  `test_down_saves_after_a_restart_of_etcd_while_a_server_is_down`
