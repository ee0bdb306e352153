# Five programs silently skipped or repeated an update

**Found by.** Independent, model-run checks of the clients. The first four were leads without a script.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After `drop_table` of its embedding, a restarted job trained 4 of 10 batches | The record had only the tables' names | It has their ids, and a difference is refused unless a later stage has followed | `test_job_whose_table_was_dropped_does_not_skip_its_batches` |
| A `mul_` that was retried after its timeout was applied twice | It stays in flight, and has no step | The message says so, and the same scaling or addition is refused until the next push | `test_retry_of_a_scaling_that_has_timed_out_is_refused` |
| A second client in a job's loop pushed 16 times for 10 batches | Only the job's client stores progress | Its push without a step is refused in a repeated batch | `test_push_of_another_client_is_refused_in_a_repeated_batch` |
| `unsqueeze_` left the shape of a gradient or weight unchanged | It reached only the materialized values | Refused | `test_change_of_a_shape_in_place_is_refused` |
| With one epoch per run, each left by `break`, the rows had 150 batches and the local layers 50 | Only advancing the iterator saves, and a later epoch discarded the batches to repeat | Refused if the job has a module with local trainable parameters | `test_later_epoch_does_not_discard_unsaved_training_of_local_layers` |

The first version also refused a dropped table that no optimizer trains, and a second client's `assign`. Another check found both, and they are admitted.

A save at `break` was rejected: a generator cannot tell it from an exception, and the save is a collective call.

**Limits.** A retried assignment is not refused, because it may restore a backup. A second client's push is not detected in another thread, in a padding
batch, in a loop over `next()`, or in a batch that was interrupted before the job's own first push. A job of an earlier release has no table ids until its next save.

**Cost.** One more pull in `resume`.
