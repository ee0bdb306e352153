# Pushes after a break were dropped

**Found by.** An independent, model-run check of the reports.

**Symptom.** After `break` from a repeated batch, pushes returned without being sent if a variable held the iterator.

**Cause.** The batch ended only when its generator was resumed or finalized.

**Fix.** The job notes the `for` loop that receives each batch, and a push belongs to the batch only while that loop's
frame is inside it. A wrapper around the generator could not tell, because `enumerate` in a variable holds that too.

**Cost.** A walk of the call stack per push in a job.

**Tests.** `tests/python/test_job_progress.py`: `test_push_after_break_from_a_repeated_batch_is_sent`,
`test_push_in_an_exception_handler_or_another_thread_belongs_to_the_batch`.
