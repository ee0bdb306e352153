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

## e4f0f99 against 0.3.0

Three alternating runs, with the commands of [Performance](../docs/performance.md).

**Training through a crash**

| | e4f0f99 | 0.3.0 |
|---|---|---|
| Push p99 of the whole run, ms | 11.3, 7.7, 6.5 | 14.4, 10.7, 6.1 |
| Push p99 during the repair, ms | 28, 12, 12 | 47, 15, 11 |
| Longest call, ms | 63, 60, 59 | 105, 50, 47 |
| Crash to three replicas everywhere, s | 3.2, 2.3, 2.4 | 2.7, 2.9, 2.0 |
| Server CPU per pair, us | 121, 118, 119 | 122, 126, 109 |
| Server memory over values and optimizer state | 1.12 | 1.11 |
| Longest call if the server is cut off instead (`python benchmarks/scenarios.py one_silent`), ms | 167, 192, 206 | 198, 218, 228 |

**Capacity**

| | e4f0f99 | 0.3.0 |
|---|---|---|
| Pairs/s per server core | 11,808, 12,040, 12,881 | 11,712, 9,406, 11,678 |
| Worker CPU per pair, us | 74, 80, 76 | 77, 79, 74 |

**Other workloads**

| Name | Workers, and their step | e4f0f99 | 0.3.0 |
|---|---|---|---|
| `default` | 256; 128 rows of 64 floats | 36,835, 31,464, 34,955 | 35,516, 27,470, 35,954 |
| `mixed` | 256; 16 rows in each of 40 different tables | 11,011, 9,330, 10,546 | 11,279, 8,055, 10,565 |
| `narrow_8` | 32; 4,096 rows of 8 floats in a growing table | 3,138, 2,830, 3,062 | 3,391, 3,288, 3,444 |
| `tensor_1m` | 8; a dense tensor of a million floats | 480, 424, 483 | 507, 345, 476 |
| `workers_1_wide` | 1; 128 rows on 64 ranges | 1,430, 1,379, 1,294 | 1,330, 1,303, 1,474 |
| `workers_1_disk` | 1; 512 rows with disk durability | 123, 140, 124 | 142, 122, 144 |

**Large trainers**

| Million distinct rows/s | e4f0f99 | 0.3.0 |
|---|---|---|
| Uniform ids, C++ | 4.7, 4.5, 4.8 | 1.7, 1.6, 1.8 |
| Uniform ids, Python | 4.6, 4.6, 4.8 | 1.5, 1.6, 1.7 |
| Zipf ids, C++ | 3.4, 3.3, 3.5 | 1.0, 0.8, 1.1 |
| Zipf ids, Python | 3.3, 3.3, 3.5 | 0.7, 0.7, 0.7 |

**PyTorch step time**

| Model | Batch of 512 | 0.3.0 | Batch of 4,096 | 0.3.0 |
|---|---|---|---|---|
| Separate modules, ids computed for each in `forward` | 36.6 | 29.9 | 46.2 | 50.6 |
| Separate modules, the model's arguments as ids | 27.0 | 22.8 | 37.3 | 42.6 |
| `EmbeddingCollection` | 14.1 | 12.1 | 25.4 | 26.1 |
| The same with `prefetch` | 12.0 | 9.6 | 23.2 | 23.0 |
| Python's `client.pull` and `push` alone | 7.4 | 6.2 | 16.5 | 20.7 |
| Local `torch.nn`, sparse SGD | 3.6 | 3.1 | 15.7 | 13.1 |

**Checkpoints and export**

| | 4 GB | 0.3.0 | 10 MB, median | 0.3.0 |
|---|---|---|---|---|
| Checkpoint | 2.2, 2.4, 2.0 | 1.7, 1.9, 2.0 | 0.12 | 0.09 |
| Restore | 5.5, 5.6, 5.2 | 4.3, 4.1, 4.5 | 1.9 | 1.4 |
| Export | 2.6, 2.6, 2.4 | 5.3, 4.6, 4.4 | 0.03 | 0.02 |
| Import | 9.3, 8.5, 8.5 | 10.2, 11.4, 10.2 | 0.43 | 0.43 |
