# A restart repeated the write that follows an epoch

**Found by.** An independent, model-run check of the clients. Another broke both fixes, so the bug is **open**.

**Symptom.** `weight.mul_(10)` after an epoch, and a kill before the next epoch's first save: 200 instead of 20. A finished program
that was run again with more epochs, and a write after `break`, did the same.

**Cause.** Outside a batch a write had no job step, so a restart could not tell whether it had been made.

**First fix, withdrawn (9684d5a).** Every such write stored checksums of its operator, operands and old values in its own push. A restart skipped an
equal write unless the rows were as before it, and refused one with other operands. Another model-run check broke it without any fault:

- A second run omitted `copy_(best)`, so the `copy_(backup)` that ends a trial pruning matched that entry, and was skipped. Trained values were lost.
- A swap of 520 tensors filled the log, and its restoration was refused.
- `copy_(average); export; copy_(backup); clamp_()` exported the trained values, and a `clamp_` was skipped after another worker's push.

**Second fix, withdrawn (18a5d11).** The log held only a scalar operation that was the only write to its rows, and refused nothing. The check found that
a load between `resume` and the complete epoch left the log valid, so the `mul_` of the loaded values was skipped (7 instead of 70). That case
could be repaired, but a load by any other process would do the same. A doubled write has a documented alternative, so the log was removed.

**A refusal, not implemented.** A restart could refuse a scaling that an earlier process has made after the saved epoch. That includes a normalization with `div_`, a temporary
scaling, and a scaling after a load, all of which are safe to repeat. Telling them apart needs the log that was withdrawn.

**Kept.** The tests showed that an in-place operation directly after the load of a `Dense` was sent only later, as an assignment. It is now sent at once:
`test_scaling_after_the_load_of_a_dense_keeps_a_simultaneous_push`.

**Tests.** `test_write_that_follows_an_epoch_is_applied_once_after_a_crash_before_the_next` is the expected failure.
`tests/python/test_job_trailing_writes.py` has programs that a fix must not break.
