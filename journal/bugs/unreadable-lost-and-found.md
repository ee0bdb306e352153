# An unreadable lost+found blocked a local cluster

- **Found by:** an independent, model-run check of the operator's tools, as a lead.
- **Symptom:** If a node's directory was the root of a file system, every recovery failed with "Permission denied" for a user other than root.
- **Cause:** The recovery backup descended into every subdirectory. So did the removal of the nodes' files after a final checkpoint.
- **Fix:** Both skip `lost+found`. The removal leaves mount points, and a stopped cluster's directories without files count as unused.
- **Cost:** None.
- **Test:** tests/cluster/test_local_recovery.py: `test_up_and_down_ignore_an_unreadable_lost_and_found`
