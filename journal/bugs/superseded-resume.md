# The `resume` of a superseded worker made a job repeat batches

**Found by.** An independent, model-run check of the clients.

**Symptom.** A worker was replaced under its id between `connect` and `resume`. The next restart applied up to `save_interval`
batches twice.

**Cause.** `resume` took the worker's own `connect` for the fence of its id. It saved the successor's progress as final while
the successor trained on.

**Fix.** Each rank sends an empty write before the job's session is opened, and again before the progress is read.

**Cost.** Two round trips and two collectives per `resume`.

**Test.** `tests/python/test_job_progress.py`: `test_resume_of_a_superseded_worker_saves_nothing`.
