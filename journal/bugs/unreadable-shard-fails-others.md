# An unreadable shard failed the shards of a job's other ranks

- **Found by** an independent, model-run check of the PyTorch package.
- **Symptom.** After five restarts, `failed_shards` listed readable shards too, so skipping them discarded good data.
- **Cause.** One rank's error ends the loop of all, and each release without progress counted as a failed attempt.
- **Fix.** If reading fails on any rank, the others release their shards without counting an attempt. A rank that is killed first still counts one.
- **Cost.** None.
- **Test.** `test_unreadable_shard_does_not_fail_the_shard_of_another_rank`.
