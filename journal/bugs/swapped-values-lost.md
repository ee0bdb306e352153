# A crash loses the trained values while others are swapped in

**Found by.** An independent, model-run check of the clients. Two more broke both fixes, and the bug is still **open** without a job, and with several ranks.

**Symptom.** `backup = weight.clone(); weight.copy_(average); evaluate(); weight.copy_(backup)`, killed during the evaluation. The restart took the
average for its backup, and trained on from it.

**Cause.** The write was durable and the backup was not. The repeated code copied the rows as they were after the write.

**First fix, withdrawn (8f44194).** Every write logged its old values in the job's table, and a restart undid the writes of the code that it was about to
repeat. That also made a `mul_` after an epoch exactly-once. The check found three regressions within minutes:

- A write under `if not job.is_repeat` was undone and never made again (6 instead of 24).
- Another worker's pushes during the undo were erased (0 of 20 left).
- The log kept 2.67 times the table's memory for good, so a job that had fitted ran out.

The first cannot be repaired. A swap and a permanent write leave the same rows, and differ only in what the dead process would have done next.

**Second fix, withdrawn (9f7848e).** A restart changed no parameter. A write that followed a copy stored the replaced values in its push, and the copy that the
repeated code took at the same point got those values, so that the program's own restoration worked. It harmed programs that swap nothing:

- After "save the last weights, load the best ones" and a kill, `state_dict()` had the last weights while the forward pass had the best. The restart stored the
  last weights as its best checkpoint, and loaded them (8 instead of 4).
- Without a manager, each write after a copy waited 10 s for the log's table.

Substituting lookups too would give a restart that omits the load an evaluation of weights that the servers no longer have. Whether the old values or
the written ones are right depends on what the program does later. Saving the best weights is more common than swapping, and a swap has a safe
alternative, so the old bug was judged the lesser one.

**A refusal, not implemented.** `resume` could raise if the last write followed a copy and was not undone. `weight.copy_(normalize(weight.clone()))` and
"save, then load the best" leave the same record, and would no longer restart.

For the write after an epoch, which only the first fix covered, see write-after-epoch-repeated.md.

**Tests.** `tests/python/test_job_swaps.py` has the programs that the two fixes broke.

**Later.** A job now raises at the restart; see ../undetected-mistakes.md. With one rank it then got a third fix, which restores the values: ../swap-backup.md.
The expected failure is `test_crash_during_a_swap_without_a_job_keeps_the_trained_values`.
