# The state of a Dense was rounded to bfloat16

**Found by.** An independent, model-run check of the PyTorch connector.

**Symptom.** With `bfloat16=True`, saving and loading a `Dense` changed its stored values.

**Cause.** The state was pulled through the rounding client.

**Fix.** Only a forward pass reads rounded values.

**Cost.** A flush before each other pull of such a client.

**Tests.** `tests/python/test_torch_writes.py`: `test_dense_writes_and_states_are_exact_with_bfloat16`.
