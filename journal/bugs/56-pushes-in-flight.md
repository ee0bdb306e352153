# A job misjudged pushes that were in flight

**Found by.** An independent, model-run check of the PyTorch connector. A check of the clients reproduced the failed
asynchronous push.

**Symptom.** `resume()` with the same client applied a timed-out or asynchronous push twice. An asynchronous push that
failed counted as applied once a later one succeeded.

**Cause.** The progress was read while a push was pending, and a later step implied all earlier ones.

**Fix.** `resume()` flushes first. A push of a job waits for its predecessor, and raises that one's failure if nobody
has received it.

**Cost.** Inside a job, only one `push_async` is in flight.

**Tests.** `tests/python/test_job_progress.py`: `test_push_that_timed_out_is_applied_once`,
`test_resume_waits_for_an_asynchronous_push`, `test_failed_asynchronous_push_is_made_again`.
