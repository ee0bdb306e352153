# A restart shifted an accumulation across batches

- **Found by** an independent, model-run check of the clients.
- **Symptom.** With `enumerate` and `if index % 4 == 0: step()`, a restart stepped in other batches, and applied some twice.
- **Cause.** The count begins again at the save. Only a first batch without a push was refused.
- **Fix.** If the repetition of the batch with the last applied push makes none, its pending gradients are marked. A step that still includes them raises `ConflictError`.
- **Cost.** One test per parameter and step; not measured.
- **Limit.** DDP around the whole model replaces the gradient, and so loses the mark. docs/resuming.md says to accumulate within a batch.
- **Test.** `test_accumulation_that_a_restart_shifts_is_refused`.
- **Regressions.** A second check found that a restart with fewer ranks was refused. Admitting a step whose push is skipped lost the batches of a rank that had died before its push, so the refusal stays (`test_accumulation_resumes_with_fewer_ranks` is an expected failure).
- **Open**, without an attempt: with more ranks, a batch that was applied within a later batch's push is unmarked, and another rank pushes it again (`test_accumulation_resumes_with_more_ranks`).
