# A restart initialized stored rows again

**Found by.** An independent, model-run check of the PyTorch connector.

**Symptom.** `nn.init` overwrote a loaded padding row, and rows that FTRL had trained to zero.

**Cause.** A stored row counted as untrained if it equalled the constructor's value.

**Fix.** Stored rows count as untrained only if the whole table holds nothing but this initialization, with an initial
optimizer state.

**Cost.** None.

**Tests.** `tests/python/test_torch_writes.py`: `test_restart_keeps_a_loaded_padding_row`,
`test_restart_keeps_rows_that_were_trained_to_their_initial_value`.
