# The shard queue

## Problem

Independent, preemptible workers could not train a stream. In a model-run trial, requeueing a failed file repeated 15% of the samples. One
client per file (`connect(worker_id=FILE)`) lost and repeated none, but cost 130 ms per file, left a session per file, and needed the user's own queue.

## Fencing one shard

Only the last option was built; the others were rejected by argument.

| Option | Objection |
|---|---|
| A session per shard, multiplexed on the client's connections | Each change of shards is a FENCE, a RESOLVE and a deletion on every range. The router, commits and `last_step` all assume one session. |
| A range refuses a fragment whose lease row has changed | The halves of a split would decide differently ([conditional write](conditional-write.md)), and the check would precede the commit. |
| The taker opens the holder's worker id | It ends the holder's whole client. |
| The taker changes the lease, and runs a manager's recovery on the holder's session. The holder sends a shard's push only under a ballot under which it has read its lease. | One more pull per lease. No change on the servers, and no FENCE without a takeover. |

A first version of that failed such a push and let the iterator read the shard again. A recovery that is no takeover would then train a job's local layers on one
batch twice, so the pipeline reads the lease itself and resends. A discarded push becomes an empty one, which leaves steps, futures and flushes as they were.
`push_pull` is not fused under a guard, because its preview could show a push that is then discarded.

If the taker dies between its swap and its recovery, the next must still fence the first holder. The lease therefore has a state "revoked" that keeps the holder, and that anyone may finish.

## Checkpoints

A cut is a prefix of each worker's pushes, but orders two workers only through a `sync()` or a recovery. That decided three things: a holder syncs before it releases
a lease; an adder syncs before it publishes the count of shards; and "all shards below n are finished" is never stored, since a cut could have that row without the pushes.
A restored cluster numbers anonymous workers afresh, and a FENCE for an old number would make the ranges refuse new ones, so a lease names its cluster.

## Finding work

| Option | Outcome |
|---|---|
| One counter, by compare-and-swap | Not built: n workers that start together need n rounds. |
| Lanes, each with every Lth shard | Not built: an endless or failed shard blocks its lane, and the last lanes end alone. |
| A lease row per unfinished shard, a hint, and a random choice in a window that grows with collisions | Chosen. Deleting the row ends the shard, and a late swap cannot recreate it. Two bits per shard let a sweep skip the finished ones. |

Clients with `bfloat16` round what they pull, so each value holds 14 bits that survive that. A second, exact session would have doubled their connections.

Leases are renewed by pushes and batches, not by a thread, so a worker that hangs loses its shard. A batch that outlasts the timeout would be taken over forever, so the timeout doubles with each failure.

A position is a batch and the number of its applied pushes, as in a job. "The first push completes the batch" would avoid the repeated computation after a takeover, but lose the second of two pushes.

## Jobs

The queue says which pushes are applied, and the job's record where its saved objects are in each shard. A shard is completed only after the save that covers it. A stateful loader is
one shard of the job's own queue, so it needs no second mechanism. Ranks exchange their status once per iteration, and twice when one needs a shard.

## Measurements

All figures are single runs on a virtual machine that lost up to a third of its CPU to the host, with the cluster and all workers on 6 cores.

`stream_faults.py --shards 300` (on a loaded machine): with 2 to 16 workers, 112 kills, 99 pauses and 12 crashes of servers, none of 960,000 samples was lost or repeated. Nor was any after
restoring a checkpoint from the middle of that run, and finishing again.

`queue_benchmark` times a change from the last push of one shard to the acknowledgement of the next shard's first push:

| Shards | Workers | Changes per second | p50 | p99 | A push of one row, p50 |
|---|---|---|---|---|---|
| 100,000 | 16 | 170 | 28 and 32 ms | 155 and 116 ms | 1.8 ms |
| 100,000 | 200 | 160 | 45 ms | 148 ms | not measured |
| 1,000,000 | 2,000 | 330 | 43 ms | 161 ms | 6.3 ms |

The 2,000 workers started at once, and all had a shard after 2.5 s. Two earlier runs with them reached the time limit of the measurement before they reported.
That misses the goal of 10 ms. A change is eight round trips in sequence: flush, finish, header, window, swap, confirmation, guard and push. Each collision repeats four.
Leasing the next shard in the background, during the last batches of the current one, would hide five of them. Adding a million shards took 4.4 and 10.7 s.

The first version read its whole window, of up to 4,096 shards after collisions, and now samples 16 of them. That was changed by argument; its gain is not measured.
