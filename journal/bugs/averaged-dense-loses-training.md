# An AveragedDense lost more than sync_interval steps

- **Found by** an independent, model-run check of the PyTorch package, and one of the clients.
- **Symptom.** Nothing was sent if its layers were called directly, or were frozen at the first pass. `nn.init` after `state_dict()` erased the tower. A checkpoint lacked the caller's change, an evaluator halved a trainer's, and in a shared session it took the worker's steps.
- **Cause.** Only the wrapper's `forward` ended the setup and counted steps, and a read ended the setup.
- **Fix.** A layer's first call ends the setup, and the optimizer's step synchronizes if the wrapper was bypassed. Permanent hooks on the layers were rejected, because they break the graphs of `torch.compile`. A read no longer ends the setup, `save_checkpoint` synchronizes, only trainers count, and a shared session is refused.
- **Regressions.** A later check found that a worker counted its own mark after an initial evaluation, that a checkpoint in another thread overwrote steps, and that a copy kept the hooks. The own slot is now excluded, only the training thread's checkpoint synchronizes, and a copy has no hooks.
- **Cost.** While such a module exists, each optimizer step lists its parameters twice.
- **Tests.** The last eight tests of `tests/python/test_averaged_dense.py`.
