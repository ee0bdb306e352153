# With disk durability, a range stayed stalled after all its servers were removed

- **Found by:** a model-run check, as a lead; reproduced on a local cluster.
- **Symptom:** After `remove --accept-data-loss`, `status` never reported the range lost, so calls could only time out.
- **Cause:** No range with disk durability counted as lost, because a disk may return.
- **Fix:** The rule of memory durability applies once all members and former members are removed. Files that return still recover it.
- **Cost:** None.
- **Test:** tests/cluster/test_old_disks.py: `test_range_is_lost_after_the_removal_of_all_its_servers_until_their_files_return`
