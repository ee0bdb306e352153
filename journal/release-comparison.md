# Comparing 0.4.0 with 0.3.0 and 0.1.0

[The performance page](../docs/performance.md) has the results. Each comparison had three alternating runs on its own 32-core Zen 3 virtual machine, with the newer scripts and workloads.

## 0.1.0 and f4277d6

| | 0.1.0 | f4277d6 |
|---|---|---|
| Standard workload: push p99, ms | 39, 78, 224 | **48**, 7.3, 6.5 |
| Longest call, ms | 215, 218, 409 | 120, 53, 55 |
| Repair, s | 3.5, 5.6, 5.9 | 4.5, 2.5, 2.1 |
| Longest call with `one_silent`, ms | 787, 932, 1,321 | 189, 230, 186 |
| Capacity, pairs/s per core | 6,191, 5,594, 5,008 | 11,396, 10,832, 11,759 |
| `default`, pairs/s per server | 11,646, 12,032, 10,516 | 17,936, 16,437, 17,908 |
| `mixed` | 4,092, 4,096, 3,656 | 4,593, 4,866, 5,076 |
| `narrow_8` | 1,624, 1,416, 1,515 | 1,373, 1,104, 1,460 |
| `workers_1_wide` | 9,065, 9,859, 9,051 | 9,252, 8,651, 9,428 |
| `workers_1_disk` | 1,120, 1,144, 1,000 | 1,024, 944, 1,048 |
| CPU seconds that the host withheld | 3, 2, 11 | 5, 3, 4 |

`tensor_1m` seemed 3.6 times as fast in pairs a second, while its pulls took as long as before, so a pair is not the same work in both. The matrix now also prints steps.

The first run of f4277d6 was far slower than the others. Memory that the host had not yet backed is a guess at the cause, so the next comparison wrote 80 GiB first.

## 0.3.0 and e4f0f99

The host withheld 15, 59 and 3 CPU seconds from the runs of 0.3.0, and 20, 8 and 3 from those of e4f0f99, out of about 3,200. The second run of 0.3.0 is therefore too slow,
and the third round is the cleanest. In it, e4f0f99 used 9% more server CPU per pair on the standard workload, and had 10% more capacity.

These regressions appeared in all three rounds, and most of their causes were not examined:

| | 0.3.0 | e4f0f99 |
|---|---|---|
| `narrow_8`, steps | 3,391, 3,288, 3,444 | 3,138, 2,830, 3,062 |
| `EmbeddingCollection`, batch of 512, ms | 12.1, 12.1, 11.3 | 14.1, 14.8, 12.0 |
| The same with `prefetch` | 9.6, 9.9, 9.2 | 12.4, 12.0, 10.6 |
| Restore of 4 GB, s | 4.3, 4.1, 4.5 | 5.5, 5.6, 5.2 |

A profile of the PyTorch step with a batch of 512 shows no single cause. It makes 9,813 Python calls with an `EmbeddingCollection` against 8,280, and 10,479 with separate
modules against 8,865, spread over the conversion of inputs, the record of trainers and the accumulation of gradients.

`many_sessions.py servers` (256 servers and 10,000 sessions on one machine, commit 4a366a4) did not finish within the 70 s that it was given, in three attempts, so it has no figure.
