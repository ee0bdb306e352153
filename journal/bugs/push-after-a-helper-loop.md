# Pushes lost their position if a function took the batch in a `for` loop

- **Found by** an independent, model-run check of the clients.
- **Symptom.** After a crash, every batch was applied twice.
- **Cause.** The function's `return` looks like a `break`, after which pushes belong to no batch.
- **Fix.** While an open iterator has a batch without a push, and the loop that took it has ended without having pushed, a push raises and names `next()` and `close()`.
- **Tests.** `test_push_for_a_batch_that_a_for_loop_has_returned_is_refused`.
