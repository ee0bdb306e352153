# A prefetched pull returned an older row than the one before it

**Found by** an independent, model-run check of the core.

**Symptom.** In the loop of [pending steps](../../docs/pending-steps.md), with batches of varying size and no fault, 5 to 12% of the pulls had a row older than that of the preceding pull.

**Cause.** A pull's minimum log index was fixed when it began, so nothing ordered two pulls in flight. A large pull went straight to the head, and overtook a small one that a gateway relayed.
Retries, failovers and the windows of a large pull reordered them too.

**Fix.** `PullOrder` completes the pulls of a table in the order in which they began. A pull sends once its predecessor has sent everything, and compares its log indexes with those already returned when it is the first.
If it has overtaken one, it and the later pulls in flight read again, one at a time. Blocking pulls of different threads stay independent.

An independent, model-run check of the fix found that a shared session still started a rank's `push_pull` before its prefetch, which was waiting for the other ranks: 39 and 53 of 300 steps went backward.
The host now starts the waiting pulls first. The reverse order was [fixed later](shared-pull-overtakes-push-pull.md).

| Rejected, by reasoning | Why |
|---|---|
| Repeat only the overtaking pull | Its new read is later than those of the pulls behind it. With a continuous stream, the repetitions never end. |
| Resend all later pulls at once | Refusals can reorder them again, so 100 prefetches could take 5,000 reads. Now each takes at most two. |
| One route for all overlapping pulls | It does not cover retries, and conflicts with moving a slow server's gateway work. |

**Cost.** None without overlap. A prefetch waits for the earlier ones of its table. The script's loop, which computes nothing and is the worst case, completed 2,560, 3,971 and 6,312 pulls in 4 s,
against 5,113, 4,705 and 4,674 before, on a shared machine. None went backward.

**Tests.** `PullOrderTest`, `test_prefetched_pull_is_never_older_than_the_one_before_it`, and the simulator's freshness check, which now covers a worker's overlapping pulls and catches the seeded bug `pull_overtakes_pull`.
