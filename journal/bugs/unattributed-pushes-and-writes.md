# Two open cases of ignored pushes and writes

Independent, model-run checks of the clients and of upgrades found them. Each has an expected failure in `tests/python/test_job_identity.py`.

## After a background thread's push, a restart skips a batch's gradient

- **Cause.** A job numbers the pushes of all threads together, and cannot tell a background thread from an executor that the batch waits for.
- **Failed attempt.** Other threads' pushes took the job steps of writes, which do not shift those of pushes. The expected failure passed. But a batch that pushes beside its own executor,
  in either order, had one push applied twice (`test_pushes_of_a_batch_and_of_its_executor_are_applied_once[True]`). Without the change it is exact.
- **Rejected without a run.** Refusing or exempting other threads breaks the same program. A second stored counter would protect the batch's pushes, but needs a lock
  from admission to submission, and would still skip the background thread's own pushes in repeated batches.

## The first `resume` after 0.2.0 repeats or omits a write

- **Cause.** That version recorded no writes, so a stop before a write and a stop after it leave the same record. No rule can be right for both.
- **Failed attempt.** The writes after the last push counted as not applied. The expected failure passed. With the row assigned as if 0.2.0 had made the write, `add_(1)` then gave 2 instead of 1.
- **Rejected without a run.** A refusal stops every interrupted job that writes after its step, although the assumed order is right unless it stopped between the two.
