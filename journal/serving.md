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

The second pass now reuses the first one's reader, so each file is read three times, and the count copies no rows. A mutex per file replaces
the wait for the kernel's inode lock, which spins. These were measured only together. Same size, 6 cores of a quiet EPYC machine, three alternating runs:

| Export | Seconds | CPU seconds |
|---|---|---|
| 3d58bc7 | 1.66, 1.68, 1.60 | 1.42, 1.43, 1.41 |
| float32, 02d4d04f | 0.84, 0.86, 0.69 | 2.84, 2.83, 2.38 |

That is still 1.7 to 2.0 times the CPU. On six busy cores, where threads rarely overlap, the change took it from 1.7-2.0 s to 1.4-1.6 s, against
1.2-1.4 s. The remaining extra read could go only if the verifying pass counted the rows, which depends on the replay and on the final cutoffs.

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

The aim: at an interval of 10 s, a lag below 15 s and a push p99 within 15 ms. e6eeb77 had longest lags of 34, 49 and 72 s, and p99 of 7.8, 12.8 and 15.7 ms.
The lag is the interval plus the time from the cut to the follower's merge. The duration of the save does not count, as long as it is constant.

`benchmarks/publish.py workloads/standard.toml`, with all processes on a virtual machine of 32 cores, and no periodic checkpoints. Each line is one run. "Touched" means
that 107 GB were written to /dev/shm and removed beforehand. The first column of lags begins when the follower has caught up with the first version.

| Commit | Memory | Longest lag, s | With the start, s | Push p99, ms | Remark |
|---|---|---|---|---|---|
| 98ecf83a: compaction | Fresh | | | | The first checkpoint failed after 24 s: "the disk is slower than the pushes" |
| The same, all files in /dev/shm | Partly touched | 18.8 | 18.8 | 126 | Exports slowed from 1.4 to 7.5 s as the files grew |
| 69d55ca0: page cache | Fresh | 16.5 | 32.3 | 76 | |
| The same, 130 s | Touched | 12.5 | 12.5 | 18.9 | Three compactions of 6 to 7 s |
| 02d4d04f: paced scan, 70 s | Touched | 11.9 | 11.9 | 14.4 | One compaction of 7 s |
| The same | Touched | 13.7 | 13.7 | 12.2 | One compaction of 15 s |

No run that completed had a violation. The aim is met in the last two, narrowly for p99. No run was longer than 130 s, and none used NFS, S3 or several machines.

**The disk.** The pushes are 675 MB/s, and a checkpoint's files receive all of them from their scan to the cut. The disk wrote 2.8 GB/s for the first gigabytes, and then
about 450 MB/s, so the scan starved. A delta also needed about 2.7 GB of direct writes and as much in cold reads (calculated), for files that lived 3 s. The publisher's checkpoints are now
*volatile*: buffered, closed instead of synced, and removed before their writeback. The reader's checksums catch a lost write. The disk gets only the published 120 MB/s.
The cost is page cache on the servers' machines. A wrong guess was the replay's CPU time: at a quarter of the load, the publisher used 4.6 s in 18 s.

**Fresh memory.** The host backs a guest's page at its first use. Writes to new page cache then ran at about 200 MB/s, and pushes stalled too. That is inferred from the
lines above, which differ only in the touching. It ends once the guest has used all its memory, and the product does nothing about it.

**Full versions.** One from the cluster blocked the deltas for its save, its export and each follower's load. It is now *compacted* from the last full version and its deltas,
on one thread, which pauses during each delta for up to half the interval. The deltas remain an unbroken chain. It keeps a set of ids and a bit per row; loading a `Model` would have been
less code, but needs a follower's memory. Hourly full versions would leave 440 GB of deltas at this load, so it also runs at four times the full version's bytes. The costs: no periodic version
replaces a value that was damaged in the output, until `publish` restarts; and any other checkpoint still delays a delta by its duration.

**The scan.** Without the disk to slow it, an increment took 0.5 s at full speed, and set the p99. Its steps are now a quarter as large, with a pause of 8 µs per KiB written, and it takes 1.1 s.
A pause per step would slow the scan of a large table with few changes. The pause limits a server thread to 128 MB/s of changed rows.
