# The default steps of a shared session diverged after a failure

- **Found by** an independent, model-run check of the clients.
- **Symptom.** After one failed step, a rank that pushed `{}` twice kept its step, the others advanced, and every later push raised `ConflictError`.
- **Cause.** Each rank decided alone whether its push was a retry.
- **Fix.** If all ranks have default steps, the host takes the highest, and each rank adopts that. So a step is a retry only if all ranks repeat their data. The exception for `kInvalidArgument` is deleted. Never reusing a step was simpler, but a program that retries on all ranks and resumes after `last_step` would then skip a batch.
- **Tests.** `test_default_steps_stay_equal_after_a_failure`, `SharedSessionTest.PipelinedDefaultStepsStayEqualIfOnlyOneRankRepeatsAFailedPush`.
- **Cost.** The future of such a push shows the step that its rank proposed.
