# Ranks disagreed about replaced weights and gradients

**Found by.** An independent, model-run check of the clients, which compared two ranks with `torch.nn`.

**Symptom.** With DistributedDataParallel around the model, a rank trained on weights that rank 0 had swapped in for an
evaluation. A gradient that was assigned after `zero_grad()` was applied once per rank. A slow rank read the result of a
step before its own `step()`. Separately, `sys.exit(0)` in a `with` block dropped deferred writes.

**Cause.** Every rank pulled a `Dense` in each forward pass. Only the gradient recorded that it was averaged. Rank 0
pushed without waiting. `SystemExit` counted as a failure.

**Fix.** The other ranks pull a `Dense` only after a common step. The parameter records the common backward pass. A step
begins with a barrier. Exit code 0 closes the client normally.

**Cost.** One more barrier per step.

**Tests.** `tests/python/test_torch_distributed.py`: `test_rank_does_not_read_the_swapped_weights_of_another`,
`test_restored_gradient_counts_once_and_an_unrelated_one_per_rank`, `test_slower_rank_reads_the_old_values_until_its_step`;
`tests/python/test_torch_writes.py`: `test_successful_exit_inside_the_client_block_sends_deferred_writes`.
