# After a merge, `forget-workers --inactive` deleted the step of an expired worker

**Found by** reading [an earlier fix](forget-inactive-workers.md).

**Cause.** The command tells an expired session from a closed one by the client in its ballot. A merge replaces that ballot with one that names no client.

**Fix.** Such a session counts as expired. The merge itself is unchanged, because replicas of 0.4.0 must compute the same one.

**Test.** `ExpiredWorker.StaysExpiredAfterAMergeOfItsHomeRange`. It was not run on a real merge.

**Cost.** A worker that closed before a merge is deleted only with `--expired`.
