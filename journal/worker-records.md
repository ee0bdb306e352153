# Records of past workers

## Problem

Every range kept a record of every named worker, and sent all of them to a joiner before it served again. With 100,000 past
worker ids and 64 ranges, a failover on 43b1c96 took over 30 s.

## Options

| Option | Outcome |
|---|---|
| Stream the records in chunks, like rows | Not built: memory, checkpoints and restores still grow with workers times ranges. |
| Delete old records automatically | Not built: a worker that returns would repeat its data from step 0. |
| Keep one record, on a home range | Chosen. A recovery already takes the highest commit of all ranges. |

With the same 100,000 ids, the longest push after each of four crashes took 0.03 to 0.09 s, on 32 cores at a load average of 50.

## What deletion needs

- A late FENCE, RESOLVE and STAGE must not recreate a record and apply a push twice. The owner floor of anonymous workers does
  not fit, because a live named worker must be able to recreate its records. A floor on the ballot round permits that.
- Closing workers keep raising that floor, so a named worker's rounds start at its owner number, and retries grow quickly.
- After `forget-workers`, a late commit must not cover the pushes of a new session with the same id. New sessions therefore start
  above every deleted sequence, which also shows a surviving process that its session is gone.

The first version treated a missing record at RESOLVE as fatal, as it is for anonymous workers. Once the simulator expired
sessions after 200 ms, 8 of 3,000 seeds failed that way. It now counts as a preemption.
