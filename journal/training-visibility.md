# Seeing that the data is bad

## Problem

An independent, model-run trial flipped the labels of 200 batches, which took AUC from 0.74 to 0.29, and no metric changed. A gradient of 1e18
was applied. `status` listed no table and no worker.

## Where to measure

| Option | Verdict |
|---|---|
| Servers count rows and sum squares as they apply them | Rejected, not built: it adds a pass over every gradient on three replicas, to the path that limits capacity. A server cannot know staleness or the loss. |
| The session reads the fragments on its I/O thread | Rejected, not built: a step of 26 tables on 64 ranges has 1,664 sections to look up. |
| The caller records each part, and reads about 1,024 of its values | Chosen. The totals travel in the report that a worker already sends every 2 s. |

A sample misses a single bad row, which is what `max_gradient_norm` is for. A server keeps only each worker's latest report, so that rates need one
call and a NaN loss leaves the gauge with the next report. As a Prometheus sum it would have stayed for good. A report repeats a metric until its
next value, because a loss that is reported every 100 steps would otherwise be missing from most scrapes.

A push finds its pull by a hash of the first id, the last id and the count of each part. Taking the latest pull would show a prefetching loop as
fresher than it is, by its whole window.

## Where to enforce `max_gradient_norm`

The limit is per row. A norm of the whole push would depend on the batch size, and no single server sees all of it.

**The first version, in the client, was wrong.** It checked each push against the latest definition that the client knew. A client learns of an
alteration only when a head refuses a fragment, so a worker whose pushes all exceeded the limit sent none, and never learned that an operator had raised it.
Now the replicas check it where they check the definition's version. That costs three passes instead of one, but only for tables with a limit.

## Not built

`chainps_table_created_rows_total`. The slope of `chainps_table_rows` and the counters of removed rows give it.
