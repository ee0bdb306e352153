# A step that timed out left wrong state behind

Found by an independent, model-run check of the clients. After `PushTimeoutError` and `error.future.result()`, `GradScaler` unscaled the next
step twice, and a `Dense` parameter lacked the push.

**Cause.** `Optimizer.step` and `GradScaler.step` both did their bookkeeping only after a return.

**Fix.** After any exception, the optimizer removes the scaler's attributes and marks the pushed parameters as outdated. A gradient
that a local optimizer had skipped is kept only for a repeat of the same step. It costs nothing.

**Tests.** `test_scaler_unscales_once_after_a_timeout` and `test_gradient_that_a_local_optimizer_skipped_is_pushed_once`.
`test_dense_parameter_reflects_a_push_that_timed_out` already passed after the fixes of `Dense` writes.
