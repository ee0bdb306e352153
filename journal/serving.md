# Serving a trained model

## Problem

At 3d58bc7 a model could not be served from its export. Nothing offline computed the values of unwritten ids, a job's local layers
were missing, and each export rewrote everything on one thread.

## The reader

A `Snapshot` is a `Client` whose session answers from memory, with the servers' `RowInitializer`. The PyTorch modules need one rule: every
table of a snapshot counts as initialized, so the writes of a setup are skipped. Exporting the system table with the setups' signatures
was the alternative; old exports lack it, and a claim frozen in a checkpoint would make a reader wait for 10 s.

A job's table is exported as ordinary rows. `JobStore` then reads checkpoints, exports and deltas alike, and C++ parses no pickle. The cost is
that only `load_job_state` can use those rows, and that they hold two saves at 4 bytes per 3.

With 6 million rows (1.33 GB of ids and values), 6 cores and cached files, one run each: a checkpoint opens in 0.36 s and takes 1.57 GB, a float32
export in 0.20 s, and an int8 export in 0.07 s. A pull of 2,048 random ids takes 0.26 to 0.38 ms. Not tried: mapping the export, which would let
unrelated processes share it, but needs an index on disk and an overlay for deltas.

## The export

A first pass counts each range's rows, which gives each range its own part of each tensor. The threads then write without coordination, and
the bytes are reproducible. The same checkpoint of 3d58bc7 (1.5 GB), 6 cores, three alternating runs:

| Export | Seconds | CPU seconds |
|---|---|---|
| 3d58bc7 | 1.86, 1.25, 1.30 | 1.43, 1.07, 1.18 |
| float32 | 0.74, 0.77, 0.87 | 3.16, 3.25, 3.21 |
| float16 | 0.63, 0.65, 0.66 | 2.74, 2.60, 2.55 |
| int8 | 0.55, 0.53, 0.54 | 2.41, 2.32, 2.11 |
| Limit: `dd conv=fsync` of the float32 bytes, one run | 0.55 | 0.36 |

float32 is 1.7 times as fast and within 1.4 times the limit, but uses 2.7 times the CPU, mostly in the kernel. Each file is still read four times,
because `RangeReader` verifies it in a pass of its own. In a profile of the publisher, copying from the page cache takes 24%, and checksums 7%.

An object store takes only sequential writes, so an export to it is staged in `$TMPDIR`. A table that exceeds a shard is split into
numbered keys, because the index maps each key to one file. An int8 row is symmetric, so zero stays exact and a reader needs one multiplication.

## Deltas

A delta is an incremental checkpoint, converted by the same exporter. An increment does not name expired rows, and a range that has lost its history
writes all its rows. Passing both on would put the ring's hash and the ranges' clocks into the public format. Instead the publisher keeps the id and write time of
each row, and computes `deleted_ids`. A restart loses those, and so begins with a full version.

A follower loads and combines the pending deltas without a lock, reserves memory, and then merges them on 8 threads while pulls wait.

`benchmarks/publish.py` at one eighth of the standard load (31 workers, 3 servers, 2 million rows), with all processes on 6 cores, one run of 35 s at an interval of 10 s:
a delta has 0.68 million rows, and takes 0.3 s to save, 0.3 to 0.4 s to export and 0.1 to 0.3 s to apply. The lag is at most 10.4 s, or 12.1 s for the delta with the
whole prefill. Push p99 is 12.0 ms, and the slowest pull of the follower takes 0.22 s.

## At the standard load

**The aim of 15 s is missed.** `benchmarks/publish.py workloads/standard.toml` on e6eeb77, three runs on a quiet Zen 3 machine, without a violation:

| Median lag, s | Longest lag, s | Push p99, ms | The end of the log |
|---|---|---|---|
| 26.0 | 48.7 | 12.8 | The publisher was verifying ranges from second 55 until after the load |
| 10.6 | 34.2 | 7.8 | Lags of 11 to 13 s. A delta of 4.2 million rows and 1.1 GB took 1.5 s to save, 1.4 s to export and 0.3 s to apply |
| 36.3 | 72.0 | 15.7 | No line from second 51 on. The follower may have applied no delta at all |

The cause is not known, and only the last lines of each log were kept. The publisher starts before the prefill, so 4 GB arrive as deltas or force a
full version, which delays the next deltas. The next run should keep the whole log, and start the publisher after the prefill too.
