# A server dropped replies between its threads

**Found by** an independent, model-run check of the limits.

**Symptom.** 512 workers pulled a tensor of 16 MB at once. Pulls took 10 to 15 s, while the servers were idle for up to 2 s at a time.

**Cause.** The queue to another thread refused frames beyond 64 MiB, and both callers ignored that. The client repeated the request only after its timeout. A congested chain link dropped relayed replies too.

**Fix.** No reply is dropped. One with rows becomes a `RETRY`, which is exempt from the limit, and the rows are not read if that queue is full.

**Test.** `SiblingThreads.PassesRetryInsteadOfRowsToAThreadWithABacklog`.
