# Row creation, exports and short sections

## Problem

Against 3d58bc7, the [partitioned store](row-partitions.md) was slower at creating rows, at exporting them for a copy, and at requests with many tables.

Before the changes below, three alternating runs of `workload_matrix.py` on an idle Zen 3 machine gave these medians, with four variants at a time on eight cores each.
**They were not repeated afterwards, so the gains below are of the store alone.**

| Server CPU per pair, us | 3d58bc7 | b59aa1ed | Ratio |
|---|---|---|---|
| `narrow_1`; `narrow_8`; `growing` | 541; 664; 88 | 617; 740; 93 | 1.14; 1.11; 1.06 |
| `tables_32`; `tables_320`; `mixed` | 94; 751; 245 | 107; 905; 273 | 1.13; 1.20; 1.12 |
| `default`; `rows_4`; `ranges_64` | 74; 45; 59 | 77; 43; 68 | 1.04; 0.97; 1.15 |
| `workers_1`; `workers_1_wide`; `workers_1_disk` | 244; 116; 1,077 | 260; 124; 1,190 | 1.06; 1.06; 1.10 |

The ranges of the runs overlap in the last two rows and for `growing`, except for `workers_1_wide`.

## Method

The virtual machine had no hardware counters, and a load average of 90 to 190. So each build of the store was a shared library, and all took turns of
20,000 rows in one process, in random order. Cells are ns of CPU time per row. Builds that do not differ in a request agree within 3%, but the level drifts
by 20% between series, so only the cells of one row are comparable. The processor was a Zen 5.

## Creating a row

Three tables grow to millions of rows. On average, about one id in eight exists already.

| `apply_fragment` | 3d58bc7 | Before | Changes 1 to 3 | And 4 | And 5 |
|---|---|---|---|---|---|
| 1,024 ids, 1 float, FTRL | 78 | 87 | | 87 | 82 |
| 1,024 ids, 8 floats, Adagrad | 76 | 110 | | 93 | 89 |
| 32 ids, 64 floats, SGD | 115 | 171 | | 136 | 137 |
| The same three in another series | 84, 80, 132 | 93, 114, 194 | 92, 113, 184 | | |

1. GCC spilled the 16-bit tag and reloaded 32 bits, which waits for all earlier stores. That instruction had 37% of the samples of `obtain_records`, so I expected
   a large gain, **wrongly**: the wait moved to the next miss. Creation gained 2%, and an import 3 to 15%.
2. A batch of at most 128 ids prefetches the next two buckets as soon as one is full. Lookups of 32 rows gained 2 to 8%. Batches of 1,024 lost 9%, hence the limit.
3. An insertion no longer invalidates the other candidates of its batch, since it moves no record: 1 to 3%.
4. **The index of records of at least 64 bytes doubles when it grows**, as in 3d58bc7, instead of growing by 44%. Each growth reads every id, a cache miss each.
   It costs memory: `store_benchmark creation` gives 28.3 bytes per row beyond the values at widths 16 and 64, against 25.8 and 26.3. Narrower records keep the denser index,
   although they would gain 13% too. Copies, restores and sweeps size an index as before.
5. An insertion prefetches the line after its record, for the next batch in that partition.

**What stands in the way.** Creation still takes 1.05 to 1.2 times as long as in 3d58bc7, while lookups take 0.75 to 0.9. A division moves half of the records, and new records go to hundreds
of places instead of one. Growing an index from its tags alone needs 12 more bits per slot.

## Exporting

| ns per row | 3d58bc7 | Before | After |
|---|---|---|---|
| Export, 64 floats | 15 | 58 | 45 |
| Export, 4 floats | 2 | 22 | 18 |
| Import, 64 floats | 79 | 45 | 42 |
| Import, 4 floats | 56 | 30 | 25 |

A chunk now prefetches its first records too, 16 ahead instead of 8, and takes a run of live rows without a test per row. The sort uses half as many bins. Twice as many bins and a distance of 32 took 49 and 19 ns.
So a copy costs less in total than in 3d58bc7, but more at its source, which must sort.

## Many tables

| 640 tables of 1 row; 64 of 2 | 3d58bc7 | Before | After |
|---|---|---|---|
| Update | 125; 69 | 140; 81 (in a series with 126; 71) | 120; 67 |
| Read | 123; 70 | 121; 90 (120; 71) | 117; 77 |

| Change | Result |
|---|---|
| Prefetch the directory's slot of the first id, instead of its first four lines | Kept: up to 3% |
| Read no table while the sections are parsed; return no spans through the stack | Kept: 4% with 640 tables |
| A hash table for the last pushes per table, instead of a binary search | Kept: 5% of an update |
| Load the first line of every record at once, if runs have at most 8 ids on average | Kept: up to 8% |
| Load whole records at once | The same for reads, nothing for updates |
| Find the buckets of earlier sections while later ones are parsed | 4 to 7% slower reads |
| Prefetch only two lines of each table | 5% slower updates with 960 tables |

## The standard step

These changes take about 10% from an update of 32 cold rows, and 5% from a read. Nothing else was found. In a saturated server the kernel has 46% of the samples, the cipher 12%,
row lookups 12%, and misses on the state of clients and connections 13%. `glibc.malloc.hugetlb=1` left that last share unchanged (13.5% against 13.3%).
