# A checkpoint that did not fit stopped training

- **Found by:** an independent, model-run check of earlier leads.
- **Symptom:** It wrote until ENOSPC, so the servers' logs and etcd on the same disk failed too.
- **Cause:** Nothing kept space for them.
- **Fix:** A checkpoint other than a final one fails before it uses the last 256 MiB of a disk, or 5% of a smaller one.
- **Cost:** That space, and one statvfs per 512 KiB.
- **Test:** tests/cluster/test_command_outcomes.py: `test_checkpoint_leaves_free_space_for_other_files`
