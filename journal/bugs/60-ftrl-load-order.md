# Loading the model after the optimizer reset FTRL's state

**Found by.** An independent, model-run check of the PyTorch connector.

**Symptom.** After `set_state_dict`, training differed from the saved run.

**Cause.** The model's load assigned the rows, which restarts FTRL.

**Fix.** A load keeps the accumulators. It must replace the linear terms of changed values, so it then assigns the state
again if that was loaded since the last step.

**Cost.** The loaded state stays in memory until the model's load or the next step.

**Tests.** `tests/python/test_torch_writes.py`: `test_ftrl_state_may_be_loaded_before_the_model`.
