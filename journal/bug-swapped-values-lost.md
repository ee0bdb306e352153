# A crash lost the trained values while others were swapped in

**Found by.** An independent, model-run check of the clients. Another one broke the first fix.

**Symptom.** `backup = weight.clone(); weight.copy_(average); evaluate(); weight.copy_(backup)`, killed during the evaluation. The restart took the
average for its backup, and trained on from it.

**Cause.** The write was durable and the backup was not. The repeated code copied the rows as they were after the write.

**First fix, withdrawn (8f44194).** Every write logged its old values in the job's table, and a restart undid the writes of the code that it was about to
repeat. That also made a `mul_` after an epoch exactly-once. The check found three regressions within minutes:

- A write under `if not job.is_repeat` was undone and never made again (6 instead of 24).
- Another worker's pushes during the undo were erased (0 of 20 left).
- The log kept 2.67 times the table's memory for good, so a job that had fitted ran out.

The first cannot be repaired. A swap and a permanent write leave the same rows, and differ only in what the dead process would have done next.

**Fix.** A restart changes no parameter. A write that follows a copy stores the replaced values in its push (`SwapLog`). The copy that the repeated code takes at the same
point, counted in writes to that table, gets those values if the elements are still as written. Only the program's own restoration then changes the rows. A `Dense` is copied
locally, so its pulls get the values. The log has its own table, which is dropped after use unless it is small or needed in every batch.

**Still open.** A restart that does not repeat the swap, for the reason above, and the other cases in docs/resuming.md. Outside a job no code is known to run
again. With several ranks, another than rank 0 may write a load's differences first. A write after an epoch still runs again; skipping it by its
index would drop a different write if the restart omits one.

**Cost.** A write after a copy sends 4/3 of its changed rows more, and a load takes one more pull. The table's creation and drop need a manager. If a restart
omits a permanent write but repeats the copy before it, the copy has the values from before the write. The check exported such a copy as its best model, so the end of that position now raises
once. A script that ends without `close()` only logs it.

**Tests.** `tests/python/test_job_swaps.py`; `test_ranks_that_crash_while_other_values_are_swapped_in_keep_the_trained_ones`.
