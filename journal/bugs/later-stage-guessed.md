# A restart guessed from `last_step` whether a later stage had begun

**Found by.** An independent, model-run check of the clients, and by reading. The first row is a regression of 86d9bbd.

| Symptom | Cause | Fix |
|---|---|---|
| With another worker id, or a retry with the same client, the `nn.init` between two jobs erased the second one's batches | The job compared the current client's initial step with that of its save | Before the client saves another job, or pushes to the job's tables after a complete epoch, it stores that in the job's table |
| After a push to a table of metrics, the write that follows the epoch was dropped or refused | Any push counted as a later stage | The same. The step counts only if another job trains these tables, since that may have its own client. |
| After a restart, a new push with `step=last_step` applied nothing | The client took it for a retry | The job knows that it is new, and refuses it |
| A second `resume` in one process doubled the gradient of the interrupted batch, if `zero_grad` follows `step` | `.grad` survived | That `resume` clears the gradients |

**Cost.** One assignment and one `sync` between two stages.

**Tests.** `tests/python/test_job_progress.py`, from `test_restart_with_another_worker_id_*` to `test_second_resume_discards_*`.
