# A write to a weight was several unnumbered calls

**Found by.** An independent, model-run check of the PyTorch connector. A check of the clients found the two cases of
outdated `Dense` values.

**Symptom.** A crash or a simultaneous write reset the optimizer state. An edit erased other pushes, and ran again in a
repeated batch. A write to a `Dense` started from prefetched, old or bfloat16 values, and so erased pushes.

**Cause.** The write read the rows and their state, assigned the rows, and assigned the state, all in another session.

**Fix.** One server operation computes `scale * value + offset` per element and keeps the state. The client selects
coefficients that give PyTorch's exact result if no push intervenes, and keep an intervening one. In a job's loop the
write has a job step. A `Dense` parameter is pulled again, unrounded, when it is used after a backward pass or a flush.

**Cost.** A write sends twice the bytes. Using a `Dense` parameter between the backward pass and the step takes a pull.

**Tests.** `tests/unit/range/transform_test.cc`; `tests/python/test_torch_writes.py`:
`test_edit_keeps_a_push_that_follows_its_read`, `test_write_is_one_push_that_keeps_the_optimizer_state`,
`test_dense_write_*`; `tests/python/test_job_progress.py`: `test_write_in_a_repeated_batch_is_applied_once`.
