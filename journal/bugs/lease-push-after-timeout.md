# `ShardLease::push` gave two pushes one offset after a timeout

- **Found by** an independent, model-run check of the clients.
- **Symptom.** After a takeover, the successor applied the second push again.
- **Cause.** A push that timed out was not counted, although waiting for its future applied it.
- **Fix.** The next push counts it if it was applied, unless that push is its retry.
- **Tests.** `QueueTest.APushAfterATimeoutIsSkippedByTheNextHolder`.
