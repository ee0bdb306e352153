# Narrowed and flaky tests

**Found by** an independent, model-run review. The outcomes were judged by a model-run check that wrote none of these changes.
The durability checks have [their own table](bug-81-82-simulator-durability-checks.md).

| Narrowing, gap or flaky test | Outcome |
|---|---|
| The next fault waited until an unmarked rollback was revealed (a9c1fa8) | Replaced: `restore_old_map` strikes at any time, and `rollback_limit.cc` excludes the rollbacks that docs/guarantees.md calls undetectable. The wait for a replaced disk's process was not judged. |
| Runs that expire sessions have no bootstrap faults (4bbbca9) | **Still open.** docs/resizing.md lets the anonymous loader expire, but the loader could connect again instead. That changes the schedules of seeds. |
| Those runs excuse every anonymous `kSuperseded` (c026e23) | **Still open.** Only a worker that was cut off may expire, and the checker does not require that. Scripted scenarios in `expiry_test.cc` cover connected workers. |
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
| The simulator never restores a checkpoint | **Still open.** `checkpoint_cut.cc` reads checkpoints with the restore's `RangeReader`, but no simulated cluster starts from one. |
| The simulator had no late copies of catalog requests | Partly fixed: `Catalog.LateCopiesOfRequestsChangeNothing` scripts them, but no random fault targets them. |
| `is_in_ring_order` in test_status.py | [Fixed in `up`](bug-83-up-returns-before-a-manager-has-the-map.md). |
| test_resize.py read the managers' logs before they were written | Fixed: it waits for the line. A false eviction on an overloaded machine would still fail it. |
| test_bench.py expects exactly one eviction, and exactly four late calls | **Still open.** A stall beyond the failure timeout adds an eviction, and a worker that stalls for 300 ms may have no late call. Wider margins would loosen both. |
| `ConnectorTest.RepeatsAnUnansweredSynOnNewSockets` counts sockets in real time | Fixed. It supplies the time, and requires exactly one new socket per 200 ms. |
| `LargeCallTest.TheLargestPushOfNarrowRowsEvictsNobody` failed in 2 of 12 runs at a load of 100 on 32 cores | **Still sensitive to load**; no regression was found. In four paired runs of such a push and pull, the longest loop iteration of a server took 38 to 46 ms of CPU time, and 39 to 42 ms on 4d97cfa. With a third of a core, either exceeds the failure timeout of 100 ms. |

The two `Supervisor.*WithoutAFreeDescriptor` tests run in the release and TSan builds, but not with ASan and UBSan: UBSan's vptr check
needs a pipe, and reports a valid object as invalid when it cannot open one.
