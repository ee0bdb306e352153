# Loading an averaged state corrupted integer buffers

**Found by.** An independent, model-run check of the clients.

**Symptom.** An averaged state has float entries for integer buffers. Loading it into a `Dense` stored garbage.

**Cause.** The entry was encoded by its own dtype.

**Fix.** It is converted to the buffer's dtype first.

**Cost.** None.

**Tests.** `tests/python/test_torch_writes.py`: `test_dense_converts_an_averaged_integer_buffer`.
