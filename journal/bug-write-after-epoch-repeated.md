# A restart repeated the write that follows an epoch

**Found by.** An independent, model-run check of the clients.

**Symptom.** `weight.mul_(10)` after an epoch, and a kill before the next epoch's first save: 200 instead of 20. A finished program
that was run again with more epochs, and a write after `break`, did the same.

**Cause.** Outside a batch a write had no job step, so a restart could not tell whether it had been made.

**Fix.** Such a write stores a log in the job's table, in its own push: the rows, and checksums of the operator's name, its operands and
the old values. The log holds no values, and a restart changes nothing by itself. docs/resuming.md has the rules.
The tests also showed that an in-place operation directly after the load of a `Dense` was sent only later, as an assignment. It is now sent at once.

| Rejected option | Reason |
|---|---|
| Skip by index, as in a batch | A restart that omits one write would drop a different one. |
| Skip every match | A complete swap must be made again, or its evaluation sees the trained values. The checksum of the old values tells. |
| Apply a write whose operands differ | `copy_(weight * 0.9)` would stay doubled. It cannot be told from a new write, so it is refused. |
| Undo and repeat | See bug-swapped-values-lost.md. |

**Limits.** Buffers of a `Dense` are not logged. Code between skipped writes reads the final values. A write with a random tensor as its
operand, such as an unseeded `nn.init.orthogonal_`, is now refused after a kill in that interval, although a repetition was harmless.

**Cost.** Per such write, CRC-32 of its rows and operands, and 1 to 13 more rows in its push. `resume` makes one more pull and broadcast.
The log is a new region of the job's table, which reads as empty in older jobs.

**Tests.** `tests/python/test_job_trailing_writes.py`, `test_every_rank_skips_the_repeated_writes_after_an_epoch` and
`test_write_that_follows_an_epoch_is_applied_once_after_a_crash_before_the_next`.
