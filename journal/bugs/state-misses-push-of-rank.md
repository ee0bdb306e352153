# Under DDP, a state lacked the push of a slower rank

**Found by.** An independent, model-run check of the clients.

**Symptom.** With DDP around the local layers, `state_dict()` after `step()` lacked another rank's push if a write preceded the step, or if the
model had two optimizers. The servers kept the push.

**Cause.** A write discarded the steps that a read waits for, and the read accepted any one step after the backward pass.

**Fix.** A rank counts the optimizer steps that it shares with each other rank, and waits up to the last one with a gradient. The first version waited for all, and so timed out if a rank omitted a last step without a gradient. A write exchanges the ranks' steps, because in a job it takes one.

**Second fix.** Counting failed if the ranks made different pushes. A rank's own `client.push` counted as its step, and an omitted step without a gradient made the read
time out. Unless its first push after the backward pass is a step of all its tables, a rank now lists its pending tables in the group's key-value store, which takes precedence over the count.

**Limit.** A `push_async` that is in flight during the backward pass, or a step that raises, leaves only the count.

**Cost.** With several optimizers or own pushes, each takes a round trip to that store, and the first takes two; not measured. The last barrier of a collective write is an all-gather.

**Tests.** `test_state_has_all_pushes_after_a_write_or_a_second_optimizer`, `test_other_push_of_a_rank_does_not_count_as_its_step`, `test_read_does_not_wait_for_a_first_step_without_a_gradient`.

**Loads.** Another such check found that a slower rank's last push was applied to the rows that rank 0 had just loaded. A load now waits like a read. After the client's timeout it
logs a warning and continues, because it may be the rollback of a step that the other rank has omitted. See `test_load_follows_the_push_of_a_slower_rank`.
An independent, model-run check of the documented limits noted that a late push then changed the loaded rows, so it now raises, except inside `overwrite_server_rows()`.

**Regressions.** A second check found two. The client kept a destroyed group's store alive, so a second `init_process_group` failed; it now has a weak reference to the group
(`test_client_releases_the_store_of_a_destroyed_group`). Another thread's push could store an outdated report, so reads timed out; a lock now orders the reports
(`test_push_of_another_thread_does_not_block_the_reads_of_ranks`). The limit above remains, with an expected failure: 2 of 800 reads were stale beside a thread that pushed continuously.

**Pushes in flight.** A client that has ever called `push_async`, or pushed outside the main thread, now stores its report before the ranks exchange their gradients, so no reader relies on the count.
That costs such a client two more round trips to the store per step; not measured. See `test_push_in_flight_during_the_backward_pass_does_not_count_as_a_step`. After a push has timed out, only the count remains.
