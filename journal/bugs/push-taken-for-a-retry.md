# A queue or job discarded pushes that it took for retries

- **Found by** an independent, model-run check of the clients.
- **Symptom.** With no fault, up to 48 of 50 acknowledged pushes with an explicit step had no effect. Rarely, a real retry raised `ConflictError`, and an interrupt followed by a retry lost the batch's next push.
- **Cause.** `_push_window.py` guessed each push's step and outcome from `last_step`. It took any explicit step for a retry of a pending default one, and a reused step for a retry of the refused push of an earlier batch. It then removed all parts as applied.
- **Fix.** Each push has a receipt with the step that the native client really gave it. A push repeats another only if it names that step and the original has not failed. It is then sent exactly as the original was, and the native client compares the data. A batch's offset advances last, in statements without a call.
- **Tests.** `tests/python/test_queue_positions.py`, which also interrupts a push at every call, and generates loops that mix explicit and default steps, refusals, timeouts, prefetches and `break`.
