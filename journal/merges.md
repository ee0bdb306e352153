# Merging ranges

## Problem

Ranges only split, and each one adds a message to every step. Shrinking splits them too: 64 servers that grew to 256 and were drained back one by one
ended with 376 ranges. Two ranges have different logs, session records and clocks, so a merge does not commute with applying entries, as a split does.

## Agreeing on the inputs

These were compared by reasoning.

| Option | Drawback |
|---|---|
| A log entry of the survivor absorbs the other part | Joiners, catch-ups and replayed files meet that entry without the other part. |
| One map, after which the chain agrees where each log ends | A member that is evicted meanwhile may have chosen another end, so a wrong suspicion costs a replica. |
| Make the parts' indexes and clocks equal first, so that a merge is an exact inverse of a split | A log index would have to jump, also in retained entries that a failover drops. |
| Seal in one map, merge in the next (chosen) | The ranges take no request in between, so an outage of etcd or of all managers just then stalls training until it ends. |

A member cannot know whether the second map exists, so it may stop or lose power with the files of the parts. A rebuild therefore merges files with the same
function, and checks each part's last index against the map. Until every member has its own files of the merged range, it neither splits nor merges again.

## Fragments

The parts' fragments of one push have the same sequence and index. I first meant to close every session at a merge. That costs each worker a recovery, and with
`atomicity = kRange` a recovery fails the pending push. Instead a fragment keeps the arc for which it was built, and stands for the rows in it. That also replaced the
renumbering and the failure of requests after a rollback of etcd had undone a split. Only sessions whose records differ between the parts get a new ballot.

## Clocks

A range that takes no push has no time entries, so the parts' clocks drift apart without bound. The later clock would expire the other part's rows early, and the
earlier one late. Converting 30 GB of write times takes about a second, so each partition converts its own when a sweep or a scan reaches it. The higher of two
cutoffs is wrong too: after `ttl_s` was removed, it would expire rows that were written since. The merged range takes the lower, and marks the rows between them.

## When to merge

The planner starts from the ranges as they were before any split, and compares that plan with the usual one. It may copy as much again as the removed servers held, plus an
allowance in models for the fraction s of the ranges that it saves. The first two columns are from 96 random histories of 40 events, in `placement_history_test.cc`.

| Allowance | Servers' shares copied per event, mean (worst) | Final ranges over initial | 64 + 64 servers, drained together | One by one |
|---|---|---|---|---|
| No extra copy at all | 2.31 (3.16) | 1.51 | 96 ranges | 186 |
| 0 | 2.33 (3.16) | 1.45 | 64 | 186 |
| s | 2.46 (3.85) | 1.21 | 64 | 186 |
| 2 s | (above 4.2) | | 64 | 71 |
| 3 s² (chosen) | 2.45 (3.42) | 1.18 | 64 | 67 |
| Unlimited | (above 4.2) | | 64 | 71 |

With 3 s², clusters of 3 to 64 servers that grow by half to fourfold return to exactly their ranges if drained together, and to at most 1.125 times if drained one by one. 64 + 1 stays
at 67, since a saving below a tenth is not taken. The plan is all or nothing; merging only the cheapest groups would copy less. Splits by release 3d58bc7 and earlier are never merged,
because its maps do not record them.

## Checks

The simulator merges in random seeds and in scenarios: after each message of a call, with a crash during the seal, and with an orderly stop, an eviction or a power loss before the
members have merged. Four seeded bugs are caught. 6,000 seeds in which a third of the faults were merges found no violation; 4,386 merged, 54 loaded the files of parts, and 133 staged part
of a repeated fragment.

The new schedules exposed an older livelock. A gateway let a worker's later large push reach the head first and take the turn. The earlier push waited for it, the head reported the
worker, and the recovery led to the same order again.

## An outage of etcd inside a merge (open)

The managers and the members must agree whether a sealed range merges or resumes. Whoever decides that must be available, or the others block, as in any atomic commit.
Three ways around that were examined on paper, and none was built:

| Idea | Why it does not suffice |
|---|---|
| The members resume after a timeout | The merging map may have committed and reached only one of them, or a rebuild. That one would merge parts that lack the later pushes. |
| The merging swap is conditional on an etcd lease | That bounds when it commits, but a member still cannot learn whether it has. |
| The members merge by themselves once all have sealed, and etcd learns it later | This would work. But servers would then issue a map, and a failover during the seal would need a promise from a member, or evidence in the files if all have crashed. It changes failovers, rebuilds and the recovery of maps. |

The interval is one report of each member and one swap, and only after servers were removed. `status` names the merge as the cause of the stall.
