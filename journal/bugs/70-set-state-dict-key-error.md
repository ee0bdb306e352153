# `set_state_dict` raised a bare `KeyError`

**Found by.** An independent, model-run check of the documentation.

**Symptom.** A new `torch.optim.Adagrad` that shared parameters with `chainps.torch.Optimizer` raised `KeyError` on a load.

**Cause.** The hook that refuses the server state was registered at an optimizer's first step, and Adagrad needs none before a load.

**Fix.** `chainps.torch` wraps `torch.optim.Optimizer.load_state_dict`, because PyTorch has no global hook for it. The
error names the alternative. Optimizers without server parameters are unaffected.

**Test.** `tests/python/test_torch_dense_writes.py`: `test_local_optimizer_that_has_taken_no_step_refuses_the_server_state`.
