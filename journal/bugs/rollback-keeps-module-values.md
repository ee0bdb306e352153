# Modules kept undone values after a rollback

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A `Dense` assigned its undone BatchNorm statistics over the restored ones, DDP ranks other than 0 computed with undone parameters, and a load erased another worker's new pushes.
- **Cause.** Neither `DenseStore` nor the record of other workers' steps had a rollback handler.
- **Fix.** Both discard what they have derived from the old cluster. Buffers are pulled again after a void batch too.
- **Cost.** One pull of the buffers per rollback.
- **Tests.** `tests/python/test_torch_rollback.py`.
