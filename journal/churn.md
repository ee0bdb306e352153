# Checking churn

## Problem

With ids that never repeat, servers filled up, every push with a new id failed, and `status` said healthy. Deletion and expiry fix
that, but break the checkers: the simulator's and the bench's both assumed that a row only accumulates updates.

## Checkers

- **Simulator.** Letting tracked rows be deleted would have erased the column history from which five checkers work. A separate table
  has one writer per row instead, and each of its pushes also writes tracked rows, which tell whether it was applied. That gives an exact
  model for the cluster and each checkpoint. Each of four seeded bugs fails one of the first 25 seeds: a lost deletion, a row skipped behind a copy's
  cursor, and two ways to mix definitions. Random seeds step clocks and repeat faults, so they check policies only by comparing replicas and copies.
- **Bench.** Refreshing all rows would have kept the old check, and measured no expiry. It instead removes `ttl_s` when the load ends, and is exact for the
  rows whose recorded pushes prove that they were never idle that long. Each pull also probes 16 earlier new ids.

## Health

"Unhealthy while a server is full" cannot be decided from its usage: a push fails when its own rows do not fit, at any usage. The heads
therefore report refusals, for 10 s. `up`, rolling restarts and the bench ignore that, because a full cluster must still start.

## Push counters

Only `ttl_s` removed the counters of `min_push_count`. The rows' cutoff cannot bound them, because it would evict rows for their sake, and a second cutoff would be more state in every copy,
checkpoint and merge. A time entry instead resets all counters of a table whose range has four times its share of `max_row_count`. An id then needs its pushes within one such period, and
the range's next checkpoint is a full one.

## Measurements

`benchmarks/row_churn.py`, on a machine whose load average was 70 to 130 on 32 cores. Four servers, `ttl_s = 2`, 60,000 new rows of 520 bytes a second.

| Run | Resident MiB per server, first sample | Last sample | Push p99 |
|---|---|---|---|
| 20 times 256 MiB; two checkpoints, a crash, a restart | 130-131 | 149-182 | 782 ms |
| 20 times 192 MiB; also a fifth server, which needed no split | 126-128 | 127-150 | 31 ms |
| The same with 4 ranges, so with a split | 120-126 | 128-148 | 21 ms |

No run had a refused push, a diverged replica, or a row that expired early or returned. Memory is level between events, and rises by up to
25 MiB at some checkpoints and copies. The cause of that was not examined, nor was the first run's p99, which coincided with many builds.

Filling and dropping 400,000 rows of 64 floats 80 times took three servers from 623 to 756 MiB in all. Nearly all of that was one step between cycles
20 and 30, whose cause was not examined either. A later run, after the changes to [row creation](slower-repairs.md), stayed between 582 and 604 MiB, so that step did not recur. With 0.3.0, an earlier trial took a local cluster from 778 to 1,570 MiB.

Three alternating runs of 12 s on six reserved cores gave a push p99 of 64, 75 and 56 ms with expiry, and 62, 84 and 84 ms without. That
is within the goal of 20%, but weak evidence: the median push took 11 to 18 ms there, against 2 ms in the runs above, so something else dominated.
