# A restart shifted an accumulation across batches

- **Found by** an independent, model-run check of the clients.
- **Symptom.** With `enumerate` and `if index % 4 == 0: step()`, a restart stepped in other batches, and applied some twice.
- **Cause.** The count begins again at the save. Only a first batch without a push was refused.
- **Fix.** If the repetition of the batch with the last applied push makes none, its pending gradients are marked. A step that still includes them raises `ConflictError`.
- **Cost.** One test per parameter and step; not measured.
- **Limit.** DDP around the whole model replaces the gradient, and so loses the mark. docs/resuming.md says to accumulate within a batch.
- **Test.** `test_accumulation_that_a_restart_shifts_is_refused`.
- **Regressions.** A second check found that a restart with fewer ranks was refused. Admitting a step whose push is skipped lost the batches of a rank that had died before its push, so the refusal stays (`test_accumulation_resumes_with_fewer_ranks` is an expected failure).
- **More ranks.** A batch that was applied within a later batch's push was unmarked, and another rank pushed it again. Each rank now also marks the gradients that it carries into an unapplied batch
  (`test_accumulation_that_more_ranks_would_repeat_is_refused`). None of four changes of the rank count applied a batch twice. After 1 to 2 and 2 to 4, the earlier count finished the epoch.
  After 2 to 3 and 3 to 2, other ranks had pushed before the error, so the earlier count was refused too.
- **Open regression**, found by an independent, model-run check of that rule. A write in each batch advances the job's step, so an unpushed gradient is marked too.
  The restart is refused, and one with the earlier count lost 4 of 24 batches. Omitting the rule if a rank's last batch has only writes corrected all 8 cases, but is not applied.
