# A gradient that fill_ had cleared counted as applied

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A restart omitted the last applied step, and called `grad.fill_(0)`. The next step raised `ConflictError`.
- **Cause.** Only `zero_()` cleared `is_applied`.
- **Fix.** So does `fill_`, and a gradient of zeros is never marked.
- **Cost.** None.
- **Test.** `test_restart_may_discard_an_applied_gradient_with_fill`.
