# Repairs and row creation in the partitioned row store

## Problem

The [partitioned store](row-partitions.md) took a repair in `workloads/standard.toml` from 2.0-2.5 s to 5.0-5.9 s, and the workloads that create rows to 0.58-0.72 of their throughput.
About two thirds of the loss in repairs and half of that in creation are recovered. **Creation is still slower than in 3d58bc7, and repairs were in one of two comparisons.**

## Result

Three alternating runs on a quiet 32-core AMD EPYC virtual machine, without a violation. The standard workload ran for 14 s, with the crash at 5 s.

| | 3d58bc7 | 49af20a | Ratio of medians |
|---|---|---|---|
| Repair of 2.75 GB, s | 2.2, 2.4, 2.2 | 3.4, 2.8, 3.4 | 1.5, was 2.4 |
| Longest call around the crash, ms | 52, 51, 54 | 72, 64, 71 | 1.4 |
| Server CPU per pair, us | 124, 129, 124 | 133, 131, 137 | 1.08 |
| `narrow_1`, pairs per server and second | 1,539, 1,779, 1,907 | 1,466, 1,560, 1,224 | 0.82, was 0.58 |
| `narrow_8` | 1,292, 1,535, 1,278 | 1,096, 1,292, 1,077 | 0.85, was 0.61 |
| `growing` | 11,379, 11,273, 11,186 | 10,184, 12,727, 10,066 | 0.90, was 0.72 |
| `default`, which creates no row | 13,044, 14,625, 17,398 | 12,730, 15,348, 12,808 | 0.88; the ranges overlap |

The commits differ in more than the store, and the last row shows the noise. A smaller repair of 1.4 GB on six cores, before the last change below, took 1.3, 1.0 and 1.5 s, against
2.8, 2.4 and 3.1 s at first and 0.9, 0.9 and 1.0 s with 3d58bc7.

A later comparison of the whole 60 s workload, with the crash at 25 s, showed no gap: e6eeb77 repaired in 2.0, 2.1 and 2.6 s, and 3d58bc7 in 2.5, 1.9 and 1.9 s, at 113 and 112 us of
server CPU per pair. The store did not change between the two comparisons, so the host or the time of the crash explains the difference. Which one is not known.

## Creating a row

Cells are ns of CPU time per new row, in three tables that grow to millions of rows on one thread. Runs of one binary differ by up to 30%.

| Each includes those above | 1 float, FTRL | 8 floats, Adagrad | 64 floats, SGD |
|---|---|---|---|
| At first | 221-241 | 240-251 | 311-315 |
| A directory of partitions instead of two binary searches; one probe; a division exchanges records in place and reads each id once | 110-120 | 130-132 | 180-181 |
| One prefetch per record instead of a burst per chunk | 109-120 | 123-133 | 176-188 |
| Insertions in phases over 64 ids; an index is filled through counts per bucket | 104-106 | 103-109 | 180-193 |
| 3d58bc7 | 53-81 | 54-76 | 80-106 |

Two smaller changes followed: no `memset` for the optimizer state, and no wake-up of the pool's thread when a few blocks are freed. Together those were a tenth of the profile, and were not
timed alone. `store_benchmark creation` then gave 82, 108 and 163 ns for 1, 8 and 64 floats with SGD.

I guessed that divisions were the cost. The largest item was finding the partition twice, a third of the time at width 1. Partitions of 32,768 rows instead of 8,192 gained 15% in one
comparison and nothing in the next, and would lengthen each sort and sweep step, so they stay.

**What stands in the way.** The old store appended to one array, and its index held enough of each hash to grow by itself. Here a new row is a miss in its bucket and one at the end of
its partition. An index that grows reads every id from its record, about three times per row at 8 ns or more, and a division moves half of the records. Storing more bits of the position
per slot would remove the reads, at 2 bytes per row or more false matches. Chunks that stay with the undivided partition would remove the moves, but a split would copy one array per level. Neither was built.

## Copies

A copy arrives in ring order, so a partition ends at an aligned position and is never divided. Its index is sized like its predecessor's. With a cheaper sort, `store_benchmark copy` exports
4.8 GB/s and imports 4.5 GB/s; an earlier, busier day had 1.7-2.1 and 0.8-0.9. Prefetching 3 KiB ahead of the appended records then took an import of 64 floats from 63-67 to 35-44 ns per row.
Writing five cache lines at 6 ns each is the limit, 30 ns.

In a profile of the small repair, taken before that prefetch, the joiner's thread was busy 83% of the time. A fifth of that was decryption and the socket, and a third the import. Each source spent
a fifth more CPU time than with 3d58bc7, which exports one contiguous array. The rest of the gap at the standard load has not been profiled. The suspect is the sort of a
whole partition in one loop iteration, because the copy's window shrinks when entries wait.
