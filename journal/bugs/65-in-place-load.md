# An in-place checkpoint load was partly ignored

**Found by.** An independent, model-run check of the PyTorch connector.

**Symptom.** After `torch.distributed.checkpoint.load` into a `state_dict()`, `weight` and `deepcopy` returned the old
rows, and the optimizer state was never loaded.

**Cause.** Only the module's forward pass looked for such a load, and nothing watched the optimizer's entries.

**Fix.** Every use of the table publishes pending loads of its rows and of its optimizer state.

**Cost.** A dropped state dictionary is freed at the table's next use instead of at once.

**Tests.** `tests/python/test_torch_writes.py`: `test_in_place_load_is_visible_to_weight`,
`test_in_place_load_restores_the_optimizer_state`.
