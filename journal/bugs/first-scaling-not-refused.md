# A first scaling of trained rows was ignored instead of refused

- **Found by** an independent, model-run check of the clients.
- **Symptom.** `weight.mul_` before the first forward pass left trained rows unchanged, without the documented `ConflictError`, after any `resume`.
  A check of the operator's tools found the same after a restore, if the trainer was anonymous.
- **Cause.** New jobs and new epochs were exempt as if they repeated the write. The servers' record of anonymous trainers is not in a checkpoint.
- **Fix.** Only a resumed job's tables are exempt, and a later epoch or `close()` raises. The test for trainers also reads `chainps.job/.anonymous-steps`.
- **Cost.** One more lookup at such a write.
- **Tests.** `test_scaling_of_trained_rows_before_new_batches_is_refused`, `test_scaling_of_rows_that_an_anonymous_worker_has_trained_is_refused_after_a_restore`.
