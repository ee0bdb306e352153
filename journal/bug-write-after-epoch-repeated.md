# A restart repeated the write that follows an epoch

**Found by.** An independent, model-run check of the clients.

**Symptom.** `weight.mul_(10)` after an epoch, and a kill before the next epoch's first save: 200 instead of 20. A finished program
that was run again with more epochs, and a write after `break`, did the same.

**Cause.** Outside a batch a write had no job step, so a restart could not tell whether it had been made.

**First fix, withdrawn (9684d5a).** Every such write stored checksums of its operator, operands and old values in its own push. A restart skipped an
equal write unless the rows were as before it, and refused one with other operands. Another model-run check broke it without any fault:

- A second run omitted `copy_(best)`, so the `copy_(backup)` that ends a trial pruning matched that entry, and was skipped. Trained values were lost.
- A swap of 520 tensors filled the log, and its restoration was refused.
- `copy_(average); export; copy_(backup); clamp_()` exported the trained values, and a `clamp_` was skipped after another worker's push.

**Second fix, partial.** The log holds only a scalar operation that is the only write to its rows, as for weight decay. Any other write removes the table's entries
in its own push, and a load empties the log first. So no assignment and no second write is ever skipped, and nothing is refused.
The tests also showed that an in-place operation directly after the load of a `Dense` was sent only later, as an assignment. It is now sent at once.

**Open.** Several writes to one parameter, tensor operands, nonlinear operations and buffers are applied again. Whether skipping one is right depends on
what the program does later, as in bug-swapped-values-lost.md.

**Cost.** Per such write, CRC-32 of its rows, and 1 to 11 more rows in its push. `resume` makes one more pull and broadcast.
The log is a new region of the job's table, which reads as empty in older jobs.

**Tests.** `tests/python/test_job_trailing_writes.py`, which has the expected failure, `test_every_rank_skips_the_repeated_writes_after_an_epoch` and
`test_write_that_follows_an_epoch_is_applied_once_after_a_crash_before_the_next`.
