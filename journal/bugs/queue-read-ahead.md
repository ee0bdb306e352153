# Reading a queue ahead lost batches at a crash

- **Found by** an independent, model-run check of the documented limits.
- **Symptom.** With a prefetching generator or `itertools.pairwise`, each push stored the position of a later batch.
- **Cause.** Taking a batch completes its predecessor, and nothing checked that this had been trained.
- **Fix.** Every such wrapper takes several batches before the first push, so that push raises, and the lease returns with its first position. The refusal is at the push, because a loop that only evaluates must work.
- **Tests.** `test_reading_ahead_is_refused_each_time_and_loses_no_batch`, `test_loops_may_skip_batches_or_push_nothing`.
- **Cost.** A loop that skips its first batch must call `client.push({})` for it.
- **Later.** The first fix exempted a `for` statement over the iterator itself; see [batches-kept-for-later.md](batches-kept-for-later.md).
- **Found in the first fix.** Shards that were shorter than the read-ahead were completed before the refusal. The last 16 now stay leased until the first push, or until no other shard is free. It also refused a wrapped loop that skips its repeat, and took a generator expression for a `for` statement.
- **Rejected.** Reference counts of the batches: small integers are immortal, and a wrapper may keep a transformed copy. Restarting the successor as many batches earlier as the first push lagged is right for both programs, but the lag crosses the ends of shards, which would all have to stay leased.
