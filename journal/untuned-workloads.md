# Workloads that nobody had tuned for

All earlier tuning used 2,000 workers and messages of 32 rows of 64 floats. `benchmarks/workload_matrix.py` varies one
property at a time: four servers of one thread, 256 workers in a closed loop, on a quiet 32-core AMD EPYC. Runs last
1.5 to 2 s and are verified. Differences under about 10% are noise.

## Survey

One run each, before the changes below. The default cost 52 us of server CPU per pair.

| Property | Server CPU per pair, us | Remark |
|---|---|---|
| Width 1, 7, 63, 65, 1,024 | 37, 40, 47, 52, 416 | Odd widths cost nothing extra. |
| Row-wise Adagrad, Adagrad, FTRL, Adam | 52, 56, 59, 65 | |
| 4, 1,280, 12,800 rows per step | 35, 299, 2,824 | Linear. |
| 32, 320 tables of 4 rows per step | 79, 612 | Up to twice the cost of the same rows in one table. |
| Tensor of 10^6, 10^7 floats | 2,072, 3,205 | A pair covers 1 MB in both, so this is worse than linear. |
| Uniform ids; growing table | 54; 63 | |
| 2,560 workers | 56 | |
| 64 ranges; coalesced; four threads | 58; 35; 82 | With four threads, the workers are the limit. |
| One server down, no spare | 62 | |
| Aligned steps of 2,000 workers | 60 | Push p99 is 124 ms, against 5.5 ms: the time to serve the burst. |
| One worker | 277 | A pull takes 0.49 ms. |

## Changes

Medians and ranges of three alternating runs.

| Change | Workload | Before | After |
|---|---|---|---|
| Timed polling needs 40 descriptors | 1 worker, steps/s | 1,014 (1,011-1,035) | 1,347 (1,341-1,457) |
| | 8 workers | 3,925 (3,915-3,941) | 9,142 (8,818-9,325) |
| | 48 workers | 15,738 (15,140-16,089) | 13,568 (13,443-13,851) |
| Prefetch across tables; find tables by hash | 32 tables, us per pair | 83 (81-85) | 81 (72-81) |
| | 100 tables | 203 (192-207) | 185 (177-195) |

Four replies at once were enough to start [timed polling](event-loop.md), so a few workers waited for sleeps during which
nothing else could arrive. The loss at 48 workers is accepted: there, six clients share each of the bench's threads and
fall below the threshold, whereas a trainer has its own thread. Removing timed polling altogether raised width 1 from
37 to 59 us per pair.

## Failed attempts

For the large tensor, in single runs, against 2,790 to 3,210 us per MB:

| Attempt | us per MB |
|---|---|
| Requests of 1,000 KiB, which fit a block of 1 MiB | 3,190 |
| Requests of 240 or 60 KiB, which fit the CPU's cache | 3,060 or 3,230 |
| A block pool of 1 GiB instead of 64 MiB | 2,630, at the price of idle memory |

A profile has 36% of the time in copies and about 7% in page faults. The probable cause is that 320 MB of staged pushes
leave the cache before their commit. The gap remains, at 1.45 times the CPU per byte for ten times the size.

Also unexplained: at width 1, throughput is no higher than at width 64, although servers are only 60% busy.

## Mixed tables, narrow rows and tensors with TLS

| Variant | Largest items in the profile | Server CPU per pair, us: 0.1.0, then with the [new lookups](row-store.md#lookups-of-whole-requests) |
|---|---|---|
| `mixed`: 40 tables, eight widths, five optimizers | Lookups and section headers, twice as much as encryption | 400, 301 |
| `narrow_1`: a growing FTRL table of width 1 | Lookups and row creation, seven times as much as encryption | 884, 711 |
| `tensor_1m` | Encryption 21%, copies 16%, lookups and optimizer steps 9% | Not compared; the store has little to gain |

These are single runs at a load average above 100, where `narrow_1` varied by 30% between similar builds. The second figure
also includes range groups and the cheaper TLS records. The client's partitioning and row copies were under 4% of the samples
in each profile, so they were left alone.

`mixed_fused` failed with about 1,400 backward reads, in 0.1.0 too. Of Adagrad, row-wise Adagrad, Adam and FTRL, only the second
reproduced it. Its columns share an accumulator, so updates of other columns that commit after a preview shrink the previewed step,
as the guarantees allow. The bench now checks such a preview against earlier reads, but does not use it as a bound on later ones.
