# A restarted job dropped or repeated writes and loads

**Found by.** Independent, model-run checks of the clients and of the PyTorch connector. The interrupted load was found by reading.

| Symptom | Cause | Fix |
|---|---|---|
| Each write to a frozen module was dropped or refused, and under DDP applied per rank. So was a write before the backward pass after an early restart. | It counted as an initialization | A job's first batch ends the initialization of all the client's modules |
| The write that follows an epoch was dropped or refused | The same | So does the end of the epoch at which a job resumes, unless the worker has pushed since, as a later stage does |
| After a crash between the loads of two tables, the second was skipped | The repeated first load changed nothing, so the second took its job step | A load takes one job step, after its writes |
| A load that only the repetition of a batch made was skipped | It was taken for an applied one | The job stores the step of its last load, and refuses a later one in a repeated batch. Applying it would erase batches whose pushes are then skipped. |
| Under DDP, ranks other than 0 applied a skipped `Dense` write to their copy | Only rank 0 numbered writes | Every rank numbers them, and undoes those that rank 0 skips |

**Cost.** A `sync` and an empty push per table or layer that a batch loads. A late initialization inside a job's first batch now
overwrites trained values, like one in any other batch.

**Tests.** `tests/python/test_job_progress.py`, from `test_write_to_a_frozen_module_*` to `test_load_that_only_the_repetition_*`;
`test_torch_distributed.py`: `test_skipped_dense_write_*`, `test_every_rank_skips_*`, `test_equal_writes_of_the_ranks_to_frozen_*`.
