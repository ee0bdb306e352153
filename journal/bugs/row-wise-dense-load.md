# A `Dense` with row-wise Adagrad could not load its own state

**Found by.** An independent, model-run check of the clients.

**Symptom.** `load_state_dict()` raised `ConflictError` about other workers, although there were none.

**Cause.** The load compared a checksum of whole blocks with that of the last save, which assumed zeros as padding. This optimizer changes the padding.

**Fix.** The checksum of a tensor omits the padding. It costs nothing.

**Test.** `tests/python/test_torch_writes.py`: `test_dense_with_row_wise_adagrad_loads_an_earlier_state`.
