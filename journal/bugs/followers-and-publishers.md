# Followers served stale layers, and a publisher did not notice deleted versions

- **Found by** an independent, model-run test of docs/export.md.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Of two replicas of a model on one follower, the first predicted with new rows and old layers | The second `load_job_state` replaced the entry of its key | Each call has its own entry | `test_replicas_follow_a_job_and_a_version_without_it_is_refused` |
| After `publish` restarted without `--job`, `apply_deltas` raised, but served the new rows with the old layers | It looked for the job after the merge | It checks the version's tables first | The same |
| `apply_deltas` hung in a child that was forked while another thread was in `hold_version` | The child inherits the locks and any partial merge, but not the threads | The child closes each snapshot that a lost thread has used. That does not depend on timing | `test_forked_child_refuses_a_snapshot_that_another_running_thread_has_used` |
| After the output was emptied, no follower could open it for up to `--full-interval`, and `publish` could not start on it | Deltas continued without their full version | A missing manifest gives a full version | `test_publisher_adds_a_full_version_after_the_last_is_deleted` |
| With 8 threads on one snapshot's `Dense` with batch normalization, 7 of 9,714 predictions were wrong | Each pass in evaluation mode replaced the buffers' storage, and so freed what another thread was reading | Equal values keep their storage | `test_forward_pass_keeps_the_storages_that_another_thread_may_read` |

Values that do change still replace their storage. The first remedy let each forward pass keep what other threads replaced during it. That missed the
backward pass: beside an evaluating thread and another worker, 27 of 39 gradients of `x * weight` came from freed memory. A failed pass whose exception was
kept also retained every later storage. Hooks on the outputs would miss penalties and unknown output types, and `saved_tensors_hooks` would disable
activation checkpointing. So a module that threads share now reuses its storages, and frees none (`StoragePool`).

**Remaining limit.** If a version has the job, but its state does not fit the objects, `apply_deltas` raises after the rows have advanced.
