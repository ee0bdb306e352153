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
