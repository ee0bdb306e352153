# Followers served a damaged published file

- **Found by** an independent, model-run review of the documented limits.
- **Symptom.** A changed byte in a published version was served as a value until the next full version.
- **Cause.** The safetensors format has no checksums. Only the publisher's memory had hashes, for its compactions.
- **Fix.** `version-N.json` has a `content_hash`, which followers and compactions verify. A follower keeps its version, and raises `DataLossError`, unless a compacted version includes the damaged delta.
- **Rejected.** One hash per file: followers of 0.4.0 read only the first 4 KiB of a manifest.
- **Tests.** `test_follower_serves_no_damaged_value`, `PublicationTest.AFollowerReplacesADamagedDeltaByACompactedVersion`.
- **Cost.** A follower reads each file twice, on two threads at once. From an object store, that doubles its download.
