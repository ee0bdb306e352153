# Writes to frozen or newly loaded modules counted twice, or not at all

**Found by.** An independent, model-run check of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| Under DDP, each rank applied the update of a moving average. After a restart without a job, none did. | Only a gradient ended a module's initialization, and gave it a single writer | A step does that for frozen modules |
| Under DDP, the first write after a load and an evaluation was applied per rank | The lookup discarded the rank's copy of the loaded rows | A wrapped module has a single writer at once. Another keeps its copy while lookups agree with it. |
| A restarted job updated a `Dense`'s buffers again in each repeated batch | They ignored the job | A forward pass before a skipped push restores them |

**Limit.** The batch that a crash interrupts between its forward pass and its push updates the buffers twice. A job step for that
update would depend on whether it changes anything, and so could shift the steps of later writes.

**Cost.** Ranks wait for each other in a write to a frozen embedding that all of them have.

**Tests.** `tests/python/test_job_progress.py`: `test_repeated_batches_do_not_update_*`, `test_write_to_a_frozen_module_after_*`;
`test_torch_distributed.py`: `test_equal_writes_to_loaded_and_frozen_*`, `test_write_to_a_module_that_only_one_rank_has_*`.
