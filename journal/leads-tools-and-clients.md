# Leads on the tools and the clients

Model-run checks left these without a script. A file name is the journal entry with the cause and the test.

| Lead | Outcome | Evidence |
|---|---|---|
| `down` promises a recovery that `up` refuses | Fixed | `test_down_fails_if_three_servers_crashed_after_another_had_stopped` |
| A moved data directory hides its checkpoints; the printed `up --restore` repeats no option | Fixed | bugs/recovery-ignores-options.md |
| `down --discard` forgets the durability | Fixed | `LocalModel::get_durability` falls back on the cluster's record. |
| A full model that grew from 4 to 5 servers did not restore | Ruled out | Filled before and after the growth (64 MiB, 64 ranges), it restored on 5 servers. On 4 it exceeds their memory: `up` says so and keeps the checkpoint. |
| Retention during a restore | Fixed | `test_failed_checkpoint_keeps_a_restored_one_that_had_expired` |
| An exported `Dense` with batch normalization does not load | Fixed | bugs/exported-integer-buffers.md |
| A start record that times out skips a checkpoint interval | Fixed | `test_manager_takes_a_checkpoint_whose_start_etcd_did_not_confirm` |
| `gather` onto a full disk blames the copies | Fixed | bugs/29-gather-takes-old-manifest.md |
| `status` prints a `gather` command that fails | Fixed | bugs/39-restore-steps-destroy-first.md |
| `down` right after `stop` fails once | Fixed | `test_down_right_after_stop_keeps_the_model`, bugs/down-after-stop.md |
| `limited_copy.py` raises without a joiner | Fixed | It prints the repair time and returns. Checked by reading. |
| `down` takes any `kDataLoss` for a lost range | Fixed | bugs/down-after-unreadable-record.md |
| A disk range stays stalled after `remove --accept-data-loss` | Fixed | bugs/disk-range-never-lost.md |
| `status` is healthy right after all servers crashed | Fixed | bugs/healthy-after-all-crashed.md |
| `merge_pushes` during a slow checkpoint | Fixed | bugs/merged-pushes-starve-checkpoint.md |
| Two unawaited failures under one step | Fixed | bugs/48-retried-step-reports-old-failure.md |
| `tensor.pull([])` raises | Fixed | bugs/empty-ids-of-a-tensor.md |
| A `push_pull` retried every 40 ms stalled for 3.8 s behind a cut | Fixed | bugs/short-timeouts-hide-a-cut.md. In network namespaces, the longest step of an 8 s run took 0.74 s. |
| Dropping only large packets gave calls of 5.8 s | Not reproduced | Longest call in 8 s with 500 rows of 16 values: 0.76 s (worker to server), 0.75 s (back), 1.07 s (all to one server), 0.68 s (one server to all). |
| A paused worker blocks the `sync()` of others for 5 s | Fixed for direct connections | bugs/paused-worker-delays-sync.md, which also covers a worker behind a gateway |
| `bench` with `atomicity = "range"` and `merge_pushes` reported lost rows | Reproduced; documented behavior of that atomicity | With 20 of 24 workers killed, 5 of 5 runs had `partial` and 19 to 68 `lost` rows; merging is not needed. With a table so large that pushes share no rows, 4 of 5 had `partial` and none `lost`: the check cannot attribute a row of two partial pushes. Restarted workers gave only `lost` (4 of 5). The default atomicity had no violation (5 runs), nor had merged pushes under 40 s of random faults with 19 evictions. docs/bench.md states it. |
| Killed recoveries leave checkpoint directories | Fixed | bugs/killed-recovery-leaves-checkpoints.md |
| An unreadable `lost+found` fails the recovery backup | Fixed | bugs/unreadable-lost-and-found.md |
| `test_cluster_that_is_killed_with_up_keeps_the_model_of_its_stop` once showed a gap in the steps | Not reproduced | A run that killed `up` at each of its 55 steps passed, as did 96 more crashes in the last steps of `up` or right after it. |
