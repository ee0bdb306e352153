# A job lost shards and accumulated gradients

**Found by.** An independent, model-run check of the PyTorch connector.

**Symptom.** `resume` gave every rank the shard of rank 0. Gradients that were accumulated across batches were lost in a
restart, unless the first epoch was 0 and refused the loop.

**Cause.** Only rank 0 saves. A save counted batches whose gradients had not been pushed.

**Fix.** Sharded objects are refused in `resume`. The first batch of a new job is checked in any epoch, and a save is
postponed while a rank holds gradients for a later batch's push.

**Cost.** One more collective per save.

**Tests.** `tests/python/test_torch_distributed.py`: `test_job_refuses_sharded_layers`;
`tests/python/test_job_progress.py`: `test_gradients_that_accumulate_across_batches_survive_a_restart`,
`test_reading_ahead_is_refused_whatever_the_first_epoch`.
