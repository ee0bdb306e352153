# In a shared session, a pull had older rows than an earlier `push_pull_async`

- **Found by** an independent, model-run check of the fix for prefetched pulls.
- **Symptom.** A rank's pull returned the row from before the step, and its earlier `push_pull_async` the row from after it.
- **Cause.** The fused pull waited in the host for the other ranks' pushes, and the later pull did not.
- **Fix.** A pull queues behind its rank's earlier asynchronous pulls of the same tables. Pulls of other tables, and those beside another thread's blocking `push_pull`, do not wait.
- **Tests.** `SharedSessionTest.APullIsNeverOlderThanAnEarlierPushPullThatWaitsForAnotherRank`.
- **Cost.** Such a pull is not merged with the other ranks'. It times out if they push only after it has returned.
