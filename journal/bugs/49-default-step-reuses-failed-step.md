# The default step reused the step of a failed push

- **Found by** an independent, model-run check of the clients.
- **Symptom.** After an asynchronous push failed, later steps lagged the batches by one, and a restarted worker repeated a batch.
- **Cause.** The default followed the highest pending or acknowledged step, so it depended on when the failure arrived.
- **Fix.** It follows the highest submitted step. A push of the same data, directly after a wait has thrown the failure, keeps the
  step: with a new one, a worker that retries would skip a batch after a restart.
- **Cost.** A retry with recomputed gradients must pass its step to keep it.
- **Tests.** `StepTest.TheDefaultStepFollowsThatOfAFailedPush`, `tests/unit/client/step_{tracker,model}_test.cc`.
