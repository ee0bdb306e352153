# Ctrl-C around a Dense erased or repeated updates

**Found by.** An independent, model-run check of the clients. The last row was a lead from reading.

| Symptom | Cause | Fix |
|---|---|---|
| After 1 to 3% of interrupts, the next flush erased acknowledged pushes | A pull had stored the known values but not the parameter, so the old ones looked like a write | A parameter is marked during its update, and then counts as stale |
| A write of an interrupted batch was applied twice | It was sent later, outside the batch, without a job step | The writes that are found first after a batch was left take that batch's steps |
| A retry of a `step()` that was interrupted in its final pull pushed the gradients again | Only an error inside the push required `step` | So does any error after the push |

**Cost.** None measured.

**Tests.** `test_interrupted_pull_of_a_dense_is_not_taken_for_a_write`, `test_unsent_dense_write_of_an_interrupted_batch_is_applied_once`,
`test_step_that_is_interrupted_in_the_pull_of_a_dense_is_applied_once`.
