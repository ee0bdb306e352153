# A step that succeeded on retry was still reported as failed

- **Found by** an independent, model-run check of the clients.
- **Symptom.** Step n timed out, failed, and succeeded on retry. Another repeat and `flush()` still raised the failure, so the caller
  sent the gradient again. Of two unawaited failures, `flush()` named only one, or none if they had the same step.
- **Cause.** `StepTracker` started a new push under a step whose timed-out push it still held, and kept one failure per step.
- **Fix.** The first retry of a timed-out step receives the original's outcome, whenever that arrived. A retry of an unreported
  failure replaces it. A flush names every failed step.
- **Cost.** A retry after a timeout may raise the original's error, and must then be repeated.
- **Tests.** `StepTest.TheFailureOfATimedOutPushIsReportedOnce`. `step_model_test.cc` runs random pushes, failures, timeouts, interrupts
  and retries by a caller who follows the errors, and requires each batch to be applied once.
