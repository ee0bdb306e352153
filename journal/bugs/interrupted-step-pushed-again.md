# The gradient of an interrupted `Optimizer.step()` was pushed again

- **Found by:** an independent, model-run check of the clients.
- **Symptom:** After Ctrl-C and `forget_timed_out_pushes()`, a batch without a gradient for a table pushed the interrupted batch's.
  It took a local optimizer over all parameters that steps first.
- **Cause:** Only `PushTimeoutError` marked the gradient that the local optimizer had skipped as submitted.
- **Fix:** An interrupt also reports the step of a submitted push. The parameter records it, and only a retry of that step sends
  the gradient again. After an interrupt that precedes the submission, the next step still sends it.
- **Cost:** None.
- **Test:** `test_skipped_gradient_of_an_interrupted_step_is_applied_once`
