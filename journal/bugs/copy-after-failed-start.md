# A new job ignored pretrained rows after a failed start

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A start failed after an unseeded `nn.init`. In the next, `weight.copy_(pretrained)` had no effect.
- **Cause.** Another process's random initialization looked like training.
- **Fix.** The step of the initializer's session records a checksum of the rows and the worker id. A `copy_` to all rows after `resume` replaces rows that still match it,
  unless a saved job has the table. Another worker's initialization is kept, because independent workers all have new jobs.
- **Cost.** A checksum and an empty push per initialization. Such a `copy_` to stored rows pulls them.
- **Limit.** A `Dense` sees no operator, so the same rule would let `nn.init` erase pretrained values. An expected failure shows it.
- **Tests.** `test_new_job_applies_or_refuses_a_copy_after_a_failed_start`, `test_copy_in_a_new_job_replaces_only_an_unused_initialization_of_its_worker`.
- **Regression.** A second check found that each failed start repeated `weight.copy_(weight * 0.5)`, because the read returned the earlier start's result.
  The rule no longer applies once the program has read `weight` from the servers, so a pretrained copy after such a read still has no effect (`test_failed_starts_scale_the_initial_rows_once`).
  Rows that are pulled by id are not recorded, so that variant remains, as an expected failure. The fix stays, because ignoring pretrained rows is more common and worse.
