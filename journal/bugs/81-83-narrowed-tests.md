# Narrowed and flaky tests

**Found by** an independent, model-run review. The outcomes were judged by a model-run check that wrote none of these changes.
The durability checks have [their own table](81-82-simulator-durability-checks.md).

| Narrowing, gap or flaky test | Outcome |
|---|---|
| The next fault waited until an unmarked rollback was revealed (a9c1fa8) | Replaced: `restore_old_map` strikes at any time, beside `remove_server`, and `replace_data_disks` combines old disks with an old map. No operator marks the rollback to disk images; the store records only that its members restarted. |
| No disk was replaced until the process of the previous one was evicted (a9c1fa8) | Undone. `try_lose_disk` excludes only a second lost disk of one range, for which docs/guarantees.md promises nothing. |
| `rollback_limit.cc` gives the store the latest map if a rollback is undetectable | Kept. It acts only once the managers continue, and only if no server that they must wait for has a newer map, as docs/guarantees.md states. It trusts that list of servers; `store_restart_test.cc` checks the list |
| Runs that expire sessions have no bootstrap faults (4bbbca9) | Undone. A loader whose session was reported expired connects again. |
| Those runs excuse every anonymous `kSuperseded` (c026e23) | Undone. The error needs an earlier report by a server thread without a connection to that worker. The seeded bug `connected_session_expires` fails the check. |
| The loader connects again after `kConflict` (d1191d6) | Kept. It needs an earlier report of that loader's expiry, and `check_errors` accepts the code only with `Atomicity::kRange`, for which docs/cpp-client.md lets any error leave a push partly applied. |
| A scenario repeats its removal request (2d90e8b) | Kept. `chainps remove` also repeats it after `kUnavailable`. |
| The final read waits until verdicts on live servers are withdrawn (2d90e8b) | Kept. Guarantee 5 lets a range be reported lost until a falsely crashed server is heard again, and the wait fails if the verdict stays. |
| A scenario waited 2 s between two crashes and a joiner's stop (ef68514) | Undone, as is the same wait in `AJoinerLogSurvivesWhetherOrNotItHasSpilled`. Both pass on seeds 1 to 200. |
| A scenario fills a server's memory only once it is a joiner (4b6b02e) | Kept. A full server is not chosen as a joiner, so the original had no joiner log to test. |
| The bench excuses late calls during a restart that it did not cause (865fb42) | Kept. Guarantee 4 promises no success while every member of a range is down. A run with faults of its own has no such excuse. |
| The simulator restarts all machines after a stop of all (865fb42) | Kept. docs/stopping.md says that the managers wait for them. |
| A preview of row-wise Adagrad bounds no later read (4ae0cbd) | Kept. docs/guarantees.md says that a previewed value may never be stored. The preview itself is still checked. |
| The server fuzzer discards held replies (81fd2f6) | Kept. They answer earlier input, 150 ms is within guarantee 4, and the last pull must still get exactly one reply. |
| No test used `no_map_fence` or `no_row_reservation` | Already fixed: `seeded_progress_bugs.cmake` requires a scenario to fail under each. |
| `head_acknowledges_duplicate` fired on every push through a gateway | Already fixed: it fires only if the log has an unapplied entry of the same fragment. |
| The simulator never restores a checkpoint | Fixed: each seed that confirms a checkpoint restores one under faults. That found [a loss of rows](checkpoint-omits-restored-rows.md). |
| The simulator had no late copies of catalog requests | Fixed: `repeat_manager_requests` sends them, and catches the seeded bugs `drop_by_name` and `creation_ignores_drops`. |
| `is_in_ring_order` in test_status.py | [Fixed in `up`](83-up-returns-before-a-manager-has-the-map.md). |
| test_resize.py read the managers' logs before they were written | Fixed: it waits for the line. A false eviction on an overloaded machine would still fail it. |
| test_bench.py expects exactly one eviction | **Unchanged.** It fails only if the machine leaves a server unscheduled for a failure timeout, which was not seen in any whole run. A fixed timeout of 500 ms was tried and undone: a second review found that the test then no longer covers the default. |
| test_bench.py expects exactly four late calls | Fixed, with the same assertion. The pause lasts 4 s instead of 2.3 s, so a worker may start its call 2 s late. `unit/bench/report_test.cc` tests the limit at 2,000 and 2,001 ms. |
| `ConnectorTest.RepeatsAnUnansweredSynOnNewSockets` counts sockets in real time | Fixed. It supplies the time, and requires exactly one new socket per 200 ms. |
| `LargeCallTest.TheLargestPushOfNarrowRowsEvictsNobody` failed in 2 of 12 runs at a load of 100 on 32 cores | **Still sensitive to load**; no regression was found. In four paired runs of such a push and pull, the longest loop iteration of a server took 38 to 46 ms of CPU time, and 39 to 42 ms on 4d97cfa. With a third of a core, either exceeds the failure timeout of 100 ms. Nothing tells such a server from a paused one, and a longer timeout would loosen the test, so it is unchanged. CI runs nothing beside it. |

The two `Supervisor.*WithoutAFreeDescriptor` tests run in the release and TSan builds, but not with ASan and UBSan: UBSan's vptr check
needs a pipe, and reports a valid object as invalid when it cannot open one.

## Later changes to existing tests

A model-run check that wrote none of them read those from f4844c5 to 00274a2 outside `tests/simulation`, and b3cc7aa. Changes that only
add cases or remove an expected-failure mark are not listed.

| Change | Verdict |
|---|---|
| Baselines wait for a manager with a map, and `check_crash_is_repaired` for a confirmed one | Accepted. Guarantee 4 requires the confirmation, and the waits fail if it never comes. |
| test_stop.py fills the last server's disk only after the first has exited | Accepted. With both disks full the first must now keep running, which a new test requires. |
| A restore beside paused servers passes `--assume-stopped` | As strict. A new test requires the refusal without it. |
| Four expected failures of PyTorch now require a refusal: a late buffer, an edit before the first forward pass, a load only in a repeated batch, a flattened optimizer state | Accepted as tests against silently wrong values. The last three demanded success; those uses remain unsupported. |
| `test_write_is_one_push_that_keeps_the_optimizer_state` counts `_send_write` | As strict, since each call sends at most one push. |
| The tests of clipping norms, integer buffers, ended etcd members and small disks were rewritten | Stricter in their values. The last no longer limits each push to 10 s, but accepts no refusal. |
| The expected failure of an import that runs out of memory now compares values, not the row count | **Weaker** in that rows with initial values may remain, and stricter on values; see [the import's entry](40-import-duplicates-and-aliases.md). |
| Two rollback scenarios connect before they hold registry updates (b3cc7aa) | Accepted. A connect now needs that update, and a new scenario checks the owner number. |
| Congestion in the unit tests needs heavy traffic, and triples the failure timeout (915bba6) | As strict, for a changed rule. New tests cover the original inputs. |

## The simulator's checkers and operators

An independent, model-run review read the changes to the faults and checkers since 4d97cfa, and those to all existing tests from 7207a92 to
be37fd3. It confirmed the rows above on 4bbbca9, c026e23, a9c1fa8 and `rollback_limit.cc` against the code.

| Change | Verdict |
|---|---|
| "Lost a member without a failure" compares only a map with its parent in the lineage (752ad6c) | Accepted. Two recoveries from one map have no order, and the frame monitor still rejects two maps with one version. A broken lineage would have disabled the check unnoticed, so `MapHistory.RejectsASuccessorThatDropsALiveMember` now trips it with maps that the managers wrote. |
| Expiries, late requests and transforms (044fe47) | Stricter. The default `operation_mask` omits only the two operations that this commit added. |
| Map versions are unique per restore generation, and the checkers skip pushes that a checkpoint lacks | Accepted. Both apply only after a restore, which no run had before. |
| Three expected failures of PyTorch require a refusal | Accepted. docs/pytorch.md promises the result of `torch.nn` or an error that names the alternative, as did 4d97cfa. Each test matches that name, and the two that concern rows check that these are unchanged. |
| The operator restarts machines with synced files (`restart_synced_participants`) | Accepted. docs/guarantees.md says that the range waits for them. It acts only if no member is alive. |
| The operator removes servers after two empty disks of one epoch (`remove_erased_participants`) | Accepted. docs/durability.md demands that, and the checkers still allow no lost push. |
| The operator removes dead servers that an unconfirmed map waits for, or restores the latest map (`remove_dead_witnesses`) | Accepted for safety: docs/operations.md demands the removal, and promises no data after it. It also acted where the managers must continue by themselves, and no longer does if every dead server has returned empty after a restart of etcd. 20,000 seeds pass, and 4 of 1,400 fail without that rule of the managers. **A gap remains** while another server, such as a spare, stays dead; only `store_restart_test.cc` covers that. |

## Tests that had never failed

The same review disabled each fix, and ran its tests.

| Fix | Tests that then fail |
|---|---|
| The checksum of an etcd key (26af4eb) | `test_member_with_a_corrupt_key_is_replaced`. Without the repeated transaction, `ReadsAndSwapsValuesWhoseChecksumOmitsTheKey` hangs. |
| Stored owner numbers, and the health of an unconfirmed map (b3cc7aa) | `Catalog.AnIssuedOwnerNumberSurvivesAPowerLossThatWipesTheStore`, `test_status_is_not_healthy_while_an_unconfirmed_map_keeps_workers_out` |
| The disk limit of pushes, and compaction after a drop (b08a0cb) | The three `DiskAdmissionTest` cases, both of `test_simultaneous_large_pushes_do_not_stop_the_cluster`, `test_files_shrink_after_a_table_is_dropped` |

## Failures at a load of 150 to 350

One run of `tests/cluster` and `tests/history` on 32 overloaded cores had these.

| Test | Cause and outcome |
|---|---|
| `test_head_crashes_with_the_etcd_leader_and_a_manager` | [A bug of the bench](bench-etcd-member-restarts.md) |
| `test_operator_can_accept_the_rows_of_an_old_directory` | [A bug of `status`](status-prints-incomplete-removal.md) |
| `test_saturated_links_evict_no_server` | A server was evicted during the start. The test now waits for health, and counts every eviction from then on. |
| Three cases of `test_corrupted_history_is_detected` | A slow `close()` appended an event behind the one that they corrupt. The fixture removes it from its copy. |
| `test_growth_drain_and_rolling_restart_under_load` | The rolling restart outlasted the 25 s of load, which now lasts 60 s. No document bounds its duration. |

A second independent, model-run review accepted the changes to these three tests, and the longer pause in test_bench.py.

The expected failures in `tests/cluster` stay non-strict: they depend on timing or on the release of etcd.

## Seeds that failed

Three of the 440,000 seeds from 20,000,000 on 2883887 failed after a rollback or a wipe of etcd. No fault was narrowed: two showed that
[a recovery abandoned a former member](recovery-abandons-former-member.md), and one [a second cluster](second-cluster-after-wipe.md).

The fix of the last shifted every schedule. `SlowServer.BecomesTheSpareOfLastResort` then failed in its setup: the start of the delay is
a silence of 110 ms, so the server was replaced as silent instead of slow. Like its neighbour, the test now has a minimum timeout of
200 ms. It keeps its assertions, runs 10 seeds instead of 2, and still catches `slow_spare_is_forgotten`.

An independent, model-run review, which wrote neither, read these two changes against the documents.

| Change | Verdict |
|---|---|
| The minimum timeout of 200 ms in `SlowServer.BecomesTheSpareOfLastResort` (3e98b8b) | As strict. docs/architecture.md promises that a spare is used last only if it was evicted for being slow. A silence of 110 ms may evict a server at the default of 100 ms, so the original did not ensure its own premise. All assertions remain, on five times the seeds, and `SlowServer.IsReplacedAndStaysOut` still applies the same delay with the default timeout. |
| An operator restores the latest map if etcd is wiped and no machine has a map (f373c3f; 3e98b8b does not change `rollback_limit.cc`) | As strict. The swap filter already stored that map, with the same rollback mark, under the same condition; the managers now wait instead of attempting that swap, as docs/operations.md says. The operator needs a manager's `kDataLoss` report, and does not act while a live, paused or dead machine has a map, so a needless wait there still fails the seed. No checker changed. It is not the documented remedy, a checkpoint or emptied directories: `ForkedHistory.EmptiedDirectoriesOrARestoreStartANewClusterInAWipedStore` covers those. Since the filter remains, random seeds do not require the wait if no machine has a map; test_wiped_etcd.py does. |

Seed 60115187 failed on 2adff01 with a false loss. The check is unchanged: [a stopped server counted as a crash](stop-counted-as-crash.md).
Seed 70005752 then met [a new wait for stopped servers without `--name`](reused-address-erases-stopped-disk.md), and 51c9e86 answered by naming the
servers of all runs with disk durability. An independent, model-run review found that **less strict**, and the wait was a regression. 36d2b40 fixed the product,
and half of the runs of either durability have unnamed servers again. The seed passes without names.

`test_drain_ignores_the_old_map_of_a_manager_that_is_cut_off` once timed out in its setup. By its logs and the code, the manager was cut off before it had read the first
map. `wait_until_ready` now waits until every manager has one.
An independent, model-run review found this change as strict as before, and likewise c37d331, the test of the refusal in b2aa07a, and the paused servers in
`test_push_that_timed_out_is_applied_once`.
