# A job refused lazy layers

- **Found by** an independent, model-run check of the clients.
- **Symptom.** `resume` raised `InvalidArgumentError` for a model with an uninitialized `LazyLinear`.
- **Cause.** `torch.load` refuses the classes of uninitialized tensors with `weights_only=True`.
- **Fix.** They are admitted, from PyTorch 2.5 on. A tensor that was uninitialized at the save keeps its current values.
- **Cost.** None.
- **Test.** `test_job_resumes_with_lazy_layers`.
