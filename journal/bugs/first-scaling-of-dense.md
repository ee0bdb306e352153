# A trained Dense ignored a scaling before the first forward pass

- **Found by** an independent, model-run check of the clients.
- **Symptom.** `weight.data.mul_(0.5)` had no effect, and did not raise as it does for an embedding.
- **Cause.** A `Dense` sees only the result of the write, and took it for a repeated initialization.
- **Fix.** A bit in the step of the initializer's session tells that no start has made an initial write. A write that multiplies a trained parameter by one factor then raises `ConflictError`.
- **Rejected.** Intercepting the operator would change the class of the parameters during the construction of every restarted model. Refusing every first write would stop an evaluator that runs `nn.init`.
- **Cost.** One empty push at the first initial write.
- **Limit.** Other writes are still ignored, as are scalings of an earlier release's `Dense`, or only of a bias that starts at zero. An expected failure shows an addition.
- **Tests.** `test_first_scaling_of_a_trained_dense_is_applied_or_refused`, `test_refused_scaling_of_a_trained_dense_changes_nothing`, `test_restart_may_repeat_the_initialization_of_a_dense`.
- **Regression.** A second check found that a limit on the norm, which changes nothing at the first start, is refused at a restart. That remains, because the error
  names a remedy, while the ignored write was silent (`test_restart_may_limit_the_initial_norm_of_a_dense` is an expected failure).
