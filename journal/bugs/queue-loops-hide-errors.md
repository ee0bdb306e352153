# A queue's loop hid a failure, dropped pushes, or ended at a rollback

- **Found by** independent, model-run checks of the clients, except the third, which the seeded generator found.
- **Symptom.** (1) After `break`, `flush` succeeded although an unawaited push had failed. (2) After `next(batches)` and an explicit `accept_rollback()`, all pushes returned without effect. (3) The future of a `PushTimeoutError` raised `RolledBackError`. (4) The first read of a `weight` after a rollback raised `InvalidArgumentError`.
- **Cause.** (1) The release flushed, and only logged the error. (2) They counted as pushes of the void batch. (3) That future bypassed the iterator's wrapper. (4) The auxiliary client connected lazily, to the restored cluster.
- **Fix.** (1) A release in a finalizer leaves the failure for the next flush. (2) They raise until the next batch or `close()`. (3) It is wrapped. (4) The main session is probed after that connect, and the new one is wrapped at once.
- **Tests.** `test_flush_after_break_raises_the_failure_of_an_unawaited_push`, and in `test_rollback.py` those of an explicit accept, a timed-out push and a first read.
- **Cost.** One more request to a manager per client that reads a `weight`.
