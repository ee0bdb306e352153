# Two crashes during the manifest failed a checkpoint

- **Found by** an independent, model-run review of the documented limits.
- **Symptom.** The repeated attempt failed with "already contains manifest.chainps".
- **Cause.** One server had written the manifest, two were required, and no attempt may replace a manifest.
- **Fix.** All range files are synced by then, so the coordinator completes that attempt: the other servers copy the manifest once they run. It starts again only if no server has it.
- **Test.** `test_checkpoint_is_saved_although_two_servers_crash_during_its_manifest`.
- **Cost.** None without such a failure.
