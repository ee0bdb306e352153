# Repairs became 2.4 times slower with the partitioned row store

**Open.** Three alternating runs of `workloads/standard.toml` on a quiet Zen 3 machine, without a violation:

| | 3d58bc7 | c0c1ad3 |
|---|---|---|
| Repair, s | 2.2, 2.5, 2.0 | 5.3, 5.9, 5.0 |
| Copied, GB | 2.74 | 2.77 |
| Push p99 of the whole run, ms | 7.5, 12.8, 6.4 | 10.5, 10.5, 9.0 |
| Server CPU per pair, us | 119, 119, 115 | 119, 119, 115 |
| The same in a saturated `capacity.toml` of 5 s | 61, 71, 56 | 61, 59, 57 |

The step costs the same, and the bytes are the same, so the copy is slower per row. The p99 of the whole run follows, because the copy lasts longer.
The cause has not been profiled. Microbenchmarks on a loaded machine point to the [row store](row-partitions.md): a scan in ring order is no longer a
sequential read, and an import grows each partition step by step instead of building it once.

The trade bought deletion, splits without a second copy of the range, and copies that survive a new epoch.

## Other workloads

Median throughput of 2b10c9b over 3d58bc7 in `benchmarks/workload_matrix.py`, three alternating runs on the same machine. Only 13 variants ran.

| Variants | Ratio |
|---|---|
| Those that create rows: `narrow_1`, `narrow_8`, `growing` | 0.58, 0.61, 0.72 |
| `workers_1` | 0.92 |
| `rows_4` | 1.15 |
| Within the noise: `tables_32`, `tables_320`, `default`, `mixed`, `uniform` | 0.86, 0.83, 1.07, 0.99, 1.02 |
| Within the noise: a closed loop of 1, 4 and 8 workers with disk durability | 1.07, 0.99, 0.91 |

With disk durability, one worker's pull p99 rose from 10 to 12 ms to 17 to 23 ms; [sync rounds](sync-rounds.md#a-lone-worker) were the cause, which is fixed. `rows_12800` and `tensor_1m`
count four times the pairs only because fragments are a quarter of their former size.
