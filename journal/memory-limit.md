# The memory limit

## Problem

On 43b1c96 a head refused new rows only once a server was full, but rows are created later, at the commit. One push of a
million Adam rows (about 750 MiB) passed a limit of 64 MiB. A restore and a copy stopped at the same limit that pushes had
overshot, so a full cluster could neither restart nor repair.

## Admission

| Option | Outcome |
|---|---|
| Look up every row at the head | Not built: it doubles the head's lookups in every training step. |
| Reserve the worst case for every fragment | Not built alone: near the limit it refuses pushes to existing rows, and it counts a dense tensor once per worker. |
| Answer `RETRY` until reservations end | Not built: a push that is too large waits for its own fragments. |
| The worst case while it is under 1/16 of the free memory, else the missing rows, each once | Chosen. |

32 workers that push new rows until all are refused end at 246 to 254 MiB of a 256 MiB limit.

Rows are allocated in chunks, and all ranges cross a chunk boundary at about the same row count, so a reservation uses the
allocators' exact growth instead of an average per row.

Only the head can refuse, and other members may be fuller. They report their usage with each acknowledgement. A thread keeps
the latest report per server instead of per range, because a large push reaches each range before that range has a new report.

A scenario once ended at 2.1 times the limit. The first guess was that fragments shared a chunk's unused capacity. That gap
was real and is closed, but it was not the cause: the scenario had lowered a limit faster than any report could announce it.

The first version tracked the id of every missing row. While a push of 22 million narrow rows was staged, its servers were
silent for over 500 ms and were evicted. At most 2^20 ids are now tracked over the ring, and further rows are only counted.

## Margin

Stopping pushes at 90% would also let a full model restart, but not one that 43b1c96 saved at 100%, and users would lose a
tenth of the limit. Copies and restores may instead exceed the limit by an eighth, which by default is 90% of the machine.

## Repairs

With four servers at 80% and one crash, the others need 107% each. The margin would permit that, but then every push with a
new row fails. So a server goes beyond 95% only for its own share of the ring, and the remaining ranges keep two replicas.
