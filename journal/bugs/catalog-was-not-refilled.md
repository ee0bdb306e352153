# The catalog stayed empty after a loss of etcd

- **Found by** an independent, model-run check of the checkpoints.
- **Symptom.** `status` and `checkpoints list` knew no checkpoint. After a restart of the servers as well, a drain took the last copies of one outside the checkpoint directory.
- **Cause.** Only a drain asked its server, which had the other paths only in memory.
- **Fix.** Each server stores those paths in its data directory. After each recovery of the map, the managers ask every server, for every kind of storage, and include the checkpoints of replaced clusters.
- **Rejected.** Listing a found `auto-*` directory as periodic: retention would delete a pin of 0.4.0, which has no file, and a user's backup at an expired path.
- **Tests.** `test_catalog_is_refilled_from_shared_storage_after_a_wipe_of_etcd`, `test_drain_after_a_restart_and_a_wipe_of_etcd_finds_a_checkpoint_at_any_path`.
- **Cost.** One small synced file per server and manual checkpoint. Found checkpoints stay until a user deletes them.
