# A job took the worker's last step for its own progress

**Found by.** An independent, model-run check of the PyTorch connector.

**Symptom.** A second job, a second stage or a push before `resume()` under the same worker id made a restart skip or
repeat batches.

**Cause.** Progress was inferred from `last_step`, which every push of the worker advances.

**Fix.** Each push of a batch carries an assignment of its job step to the rank's row in the job's table, so progress is
atomic with the push. The job table has format version 3. A job of version 1 is converted at its first `resume`, from
the step that the worker had when it connected.

**Cost.** 4 KiB and possibly one more range per push.

**Tests.** `tests/python/test_job_progress.py`: `test_another_job_of_the_worker_does_not_move_the_position`,
`test_restart_in_the_second_stage_repeats_nothing_of_the_first`,
`test_push_before_resume_is_not_taken_for_one_of_the_batch`,
`test_job_that_version_0_2_saved_continues_at_the_interrupted_push`.
