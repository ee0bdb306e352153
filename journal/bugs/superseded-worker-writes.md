# A superseded worker could still load and write

**Found by.** An independent, model-run check of the clients.

**Symptom.** A worker was paused, and replaced under its id. When it continued, its `load_state_dict()`, or a write to `weight`
between epochs, erased the successor's pushes without an error. A checkpoint could also hold a worker's push without its
earlier write.

**Cause.** These writes must not advance `last_step`, so they used an anonymous session, which no successor fences.

**Fix.** They use the worker's own session, as a push that repeats the session's last step in its commit. So do a `Dense`'s
buffers. A check before the write was rejected, because the pause can fall between the two.

**Cost.** Such a write waits for the worker's pending pushes.

**Tests.** `tests/python/test_job_progress.py`: `test_superseded_worker_cannot_write_or_load`,
`test_write_outside_a_job_keeps_the_last_step_of_a_pending_push`.
