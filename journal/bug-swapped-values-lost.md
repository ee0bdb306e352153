# A crash lost the trained values while others were swapped in

**Found by.** An independent, model-run check of the clients.

**Symptom.** `backup = weight.clone(); weight.copy_(average); evaluate(); weight.copy_(backup)`, killed during the evaluation. The restart took the
average for its backup, and trained on from it. A `mul_` after an epoch was applied twice if the process died before the next epoch began.

**Cause.** The write was durable and the backup was not. A repeated batch read the rows as they were after the write that it then skipped.

**Options.**

| Option | Outcome |
|---|---|
| Show the repeated code the old rows, and change nothing on the servers | Not built. It needs a hook in every read, and fails if the restart skips the evaluation, as with `if not job.is_repeat`. |
| Undo the writes after the last push | Rejected. With a push between the two writes, it undoes only the restoration, and so causes the loss. |
| Undo all writes of the repeated code, or none | Chosen. |

**Fix.** `UndoLog` adds the replaced values to each write's push, in regions 7 and 8 of the job's table. Just before a restart repeats the code, it
checks by checksums that the elements still have the written values, undoes the writes, and returns their job steps. The next batch, a save and a
successful exit make writes final. Tables that version 3 wrote earlier have an empty log.

**What cannot be undone.** Once a push has followed a write, or another worker has changed its elements, an undo would erase or reorder
acknowledged training, and nothing tells a swap from a permanent write. Outside a job, no code is known to run again. With several ranks, each
writes the differences that it finds in a load, in no common order. docs/resuming.md lists these cases.

**Cost.** A write in a job sends 4/3 of its changed rows more, in units of 4 KiB, and the job's table keeps that memory. A batch with writes takes one more
round trip, and a load one more pull. If a process dies after a write, and the restarted program does not make it again, the write is undone, like its
changes to the local layers.

**Tests.** `tests/python/test_job_undo.py`; `test_ranks_that_crash_while_other_values_are_swapped_in_keep_the_trained_ones`.
