# Row store

The layout below has been replaced by [partitions](row-partitions.md). The kernels, the page pool and the batched lookups remain.

## Problem

A typical call touches 8 to 32 random rows in gigabytes, so it costs cache and TLB misses, not arithmetic. A repair
imports 4.5 GB on one thread in 3 s, which leaves 175 ns per 64-float row. Memory may exceed the values by 15%, or
38 bytes per such row. Nothing may pause an event loop for 1 ms, and replicas must agree bit for bit.

The figures come from a 32-core AMD EPYC virtual machine at a load average of 15 to 68. Separate runs of one binary
differed by a factor of two or more, so the layouts were compared in one process, alternating every few milliseconds,
in thread CPU time.

## Index and record layout

Both layouts use 64 KiB segments of cache-line buckets, in hash order. Growth is then a sequential pass that frees
segments as it allocates them, and it can use any factor. Two designs were rejected by arithmetic. An incremental
rehash between two whole tables triples the index at its peak. Extendible hashing with full ids reaches 38 bytes per
row just after its segments split, which they all do at about the same time.

- **A:** five full ids per bucket, growth by 1.25 at 78% load. Rows are aligned to cache lines, and a separate array
  holds their ids for export.
- **B, chosen:** eight 32-bit hashes per bucket, growth by 1.5 at 70% load. The id precedes the row and confirms a match.

| 64 floats, ns per row | A | B, before its growth factor was raised |
|---|---|---|
| SGD apply, 8 / 32 / 32,768 ids per call | 160 / 133 / 90 | 144 / 117 / 90 |
| SGD read | 153 / 127 / 67 | 146 / 111 / 67 |
| Adagrad apply | 168 / 142 / 110 | 173 / 141 / 112 |

The wrong guess was that aligned rows would win by touching four lines instead of five. The fifth line is adjacent and
costs little. Prefetching the bucket after the home bucket gains 1-2% on lookups and 3% on import.

| Import of 6M rows | ns per row, two runs | Compared with, in the same runs |
|---|---|---|
| B with growth by 1.25 | 213, 210 | A: 197, 198 |
| Prefetch the destination (dropped for the next) | 194, 185 | 204, 197 |
| One pass, so that copying overlaps bucket misses (kept) | 176, 171 | 204, 197 |
| Also growth by 1.5 (kept) | 113, 141 | A: 169, 211 |
| Seven slots and an entry count (not kept) | 99, 131 | 113, 141 |
| Seven slots, growth by 2 (not kept) | 89, 115 | 113, 141 |

Migration was 40% of the time at growth by 1.25. The last two rows would raise the peak overhead from 24 bytes per row
to 26 and 32, and the memory target has little slack. Bucket misses are now about half of an import.

With the id in the record, export is one copy per chunk: 18-21 GB/s, against 6-10 GB/s for A. Import runs at
2.3-2.6 GB/s. The slowest import of 1,000 rows took 0.38 ms of CPU time, and up to 5 ms of wall time under that load.

## Kernels

Each kernel is a plain loop, which `run_vectorized` inlines into one wrapper per instruction set. `target_clones` would
not let a test select the variant. Cached rows, AVX-512, lookup included (`store_benchmark kernels`):

| ns per row | dim 1 | 7 | 63 | 64 | 1,024 |
|---|---|---|---|---|---|
| sgd | 23 | 26 | 33 | 27 | 118 |
| adagrad | 23 | 38 | 55 | 38 | 229 |
| rowwise_adagrad | 26 | 35 | 54 | 40 | 208 |
| adam | 49 | 70 | 102 | 79 | 350 |
| ftrl | 24 | 53 | 83 | 52 | 374 |
| uniform initializer | 15 | 18 | 31 | 25 | 224 |
| normal initializer | 45 | 48 | 132 | 128 | 1,673 |

Odd widths pay for a scalar remainder loop.

The golden hashes are the same with g++ 12 and 14 on SSE2, AVX2 and AVX-512, and on AArch64 under QEMU. After 1,000
random steps, the largest differences from PyTorch 2.13 were 1.9e-6 (SGD), 3.6e-7 (Adagrad) and 4.8e-7 (SparseAdam), on
values up to 5.

A logged step cannot be refused, so overflow saturates instead of producing an infinity and later a NaN. The floor on
`epsilon` is 2^-63, not the smallest float: the square of a gradient of 1e-30 is 0, and dividing that gradient by 1e-38
would give a step of 1e8.

## Page pool

Chunk sizes depend on the row width, so size classes would strand memory. The pool is best-fit with coalescing, and
keeps its free lists outside the memory.

- A fixed reserve of 16 MiB of prefaulted pages, with layout A, put the process at up to 1.20 times its values between
  1M and 6M rows. A reserve of 1/64 of the allocated bytes (at least 6 MiB), with B, gives 1.126-1.135.
- Four threads prefault at 0.4-2 GB/s; one run reached 33 GB/s, presumably on pages that the host still backed. That is
  usually slower than an import, so the hint must precede the copy. After it, importing 1.5 GB took no page fault.
- Freeing a 1.5 GB table takes its caller 0.25 ms, because the extents are only queued.
- Over 1,200 table replacements of mixed widths, 400 MiB of tables held 486-498 MiB, with no trend. Only whole huge pages
  return to the operating system, so the gaps between interleaved tables stay resident until they are reused.

## Lookups of whole requests

With range groups, lookups became the largest user-space item of a server after encryption. `store_benchmark requests`
times requests that have left the cache, as a staged fragment has. Cells are ns of CPU time per row: medians and ranges of
seven alternating runs, at a load average above 100. Each row of the table includes the changes above it.

| Change | One table: apply | pull | 40 tables: check | apply | pull | Growing, width 1: apply | pull |
|---|---|---|---|---|---|---|---|
| Before | 142 (119-150) | 99 (81-110) | 48 (45-54) | 217 (210-225) | 122 (119-134) | 128 (118-130) | 67 (59-73) |
| `RowLookup`: branchless, 64 ids of any tables | 138 (124-149) | 87 (74-94) | 48 (43-53) | 174 (159-186) | 81 (75-84) | 129 (113-137) | 53 (46-57) |
| Prefetch requests with short sections; one loop for Adam's two powers | 126 (115-132) | 76 (68-79) | 16 (13-17) | 132 (119-145) | 74 (64-79) | 128 (114-144) | 52 (49-61) |

The last change does not affect one table, so those two columns show the noise: about 10%. The Adam loop by itself saves
at most 10 ns per Adam row. Section headers form a linked list, which cost one dependent miss per table.

Creating a row with one probe instead of a lookup and an insertion took the growing table from 132 to 119 ns, and an import
from 1.8-2.0 to 2.2-2.5 GB/s (three runs each). Migrating a segment in a strided order avoids loading a bucket just after a
store to it. That halved the migration's samples in a profile, but the total did not change beyond the noise.

Heads and middle members also prefetch the sessions and staged ids of eight entries at a time. The prototype gained 3-4% of
capacity from this, with batching at the tail too. It could not be resolved at this load.

| Attempt that did not pay | Apply, ns per row | Without it |
|---|---|---|
| Also prefetch the bucket after the home bucket | One table: 138; growing: 122 | 126; 128 |
| [Prefetch gradients during the lookup](patches/prefetch-gradients.patch) | One table: 122; 40 tables: 136 | 126; 132 |
| Masked remainder loops (`--param vect-partial-vector-usage=1`); width 63 gains, width 1 loses | 40 tables: 157; growing: 142 | 132; 128 |
| [A kernel compiled for width 1](patches/kernel-for-width-one.patch) | Growing: 124 | 119 |
| Migrate slot by slot, but in bucket order | Growing: 128 | 129 |
