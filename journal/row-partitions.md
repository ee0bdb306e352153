# Rows in partitions, with deletion and expiry

## Problem

Rows could only be appended. With churning ids a cluster filled up and refused every push. A split copied the range, so adding
servers at 83% of the limit relieved nothing. Copies, checkpoints, digests and listings all used a row's index in creation order
as their cursor, which any reuse of a slot would break silently.

## The rule

The layout is no replicated state. Everything that leaves the store is ordered by ring position, a bijection of the id. A copy has
everything before its cursor, and creates or deletes those rows itself. The same cursor is valid on any replica and in either half of a split.

These alternatives were compared by reasoning only.

| Option | Why not |
|---|---|
| A free list, with sweeps and reuse suspended during copies and splits | Memory grows for as long as a copy takes, exactly when a server is missing. Cursors stay private to one layout. |
| Each time entry sweeps a fixed number of rows | That does not commute with a split, and an incomplete copy cannot follow it. |
| Log entries that list expired ids | One more lookup per row and member, and the head must not list a row that a retained entry writes. |
| A replicated cutoff and local sweeps (chosen) | A lookup compares one word in the line of the id. `count_rows` includes rows until their sweep. |
| Rows in one slab per table, only the index partitioned | A half that moves away leaves holes that only this table can reuse. |
| 256 fixed partitions | Small tables pay for each, and large ones still rehash gigabytes. |
| An index in ring order | Copies and restores insert in ring order, and would pile into one probe sequence. |

A time entry adds exactly one second, and entries are at least a second apart. A delta measured by the head would let a write that
waited through a pause carry an old time and expire early. An idle range without an expiring table logs nothing, so idle disks stay idle.

`max_row_count` needs an order within one second, so the cutoff is a pair of time and hash. The head estimates it from the first
partitions, which are a uniform sample. It evicts 1/32 more than needed, and a TTL's cutoff moves in steps of 1/32, because each rise costs a sweep.

The suspension for `on_memory_limit = "skip"` cannot be a flag in the fragment: members that relayed a request get only its header back.

## Layout

A partition has a dense array and a hash index. A bucket holds eight 48-bit addresses and 15-bit tags, so a lookup is directory, bucket,
record. A deletion moves the last record into the hole. Partitions divide at a pseudo-random size between one and two times the base: with one
limit, all would divide within 2% of growth, about 50 divisions for one fragment. The base is 1/32 of the table, up to 2 MiB, so a range
of a thousand tables does not copy itself whole in a split.

Copies take chunks of 32 KiB. Filtering a partition for each would read its ids 100 times, so a scan sorts one partition and keeps that until it changes.

## Measurements

One thread applies whole requests that have left the cache, as `store_benchmark requests` does, on an AMD EPYC virtual machine at a load
average of 60 to 80. Cells are ns of CPU time per row in three alternating runs. The noise is about 30%, so only the first row and creation are resolved.

| Request | Apply, 3d58bc7 | Apply | Pull, 3d58bc7 | Pull | Create, 3d58bc7 | Create |
|---|---|---|---|---|---|---|
| 32 uniform ids, 64 floats | 292, 278, 225 | 173, 123, 190 | 180, 137, 146 | 106, 59, 113 | 150, 147, 121 | 387, 277, 375 |
| 2 tables, 16 Zipf ids each | 246, 191, 175 | 145, 127, 210 | 101, 83, 73 | 73, 63, 100 | 188, 129, 130 | 406, 359, 401 |
| 26 tables, 150 ids each | 149, 189, 142 | 138, 167, 178 | 84, 135, 87 | 80, 116, 112 | 197, 164, 150 | 289, 265, 334 |
| 2,000 ids, 128 floats | 203, 333, 170 | 155, 226, 292 | 136, 205, 108 | 102, 134, 169 | 131, 191, 131 | 445, 530, 575 |
| 40 tables, 4 ids each | 121, 161, 113 | 168, 128, 149 | 64, 67, 55 | 78, 60, 60 | 124, 149, 108 | 357, 306, 338 |
| 1,024 ids, width 1 | 62, 34, 40 | 58, 56, 43 | 36, 26, 31 | 48, 37, 34 | 108, 90, 91 | 289, 270, 261 |

**Creating a row in a growing table cost 2 to 4 times as much**, which has since [been halved](slower-repairs.md). It is written to a random partition, copied about once by divisions, and its id is read
about five times for indexes. Under the same load a copy exports at 1.7 to 2.1 GB/s and imports at 0.8 to 0.9 GB/s, where the old store did 18 and 2.3 on a
quieter day.

Variants that alternated within one process:

| Change | Effect on apply |
|---|---|
| Prefetch the gradients during the lookups (kept) | 162 to 151, 152 to 136, 126 to 116 and 166 to 144 ns for the first four requests; none for the others |
| Prefetch records into the level 2 cache only | From 7% faster to 26% slower |
| Prefetch only a record's first line | From 3% faster to 2.4 times slower |
| Prefetch the partitions of a batch's new rows (kept) | Creation: 6 to 16% faster for four requests, 19% slower for width 1, in separate runs, so unresolved |

At the quietest time, large requests took 60 ns per update and 33 per read at 64 floats, or 210 ns for three updates and a read. That is 6 ns per cache line, so
the rest of the way to 160 ns is in applying gradients before they leave the cache.

Bytes per row beyond values and state, averaged over sizes from 200,000 rows: 25.0, 25.8, 26.3 and 29.5 at widths 1, 16, 64 and 256, against 21.7. The
write time is 4 of that, and the unused end of each partition's last chunk the rest. Chunks of 32 KiB gave 26.7 and 32.3 for the last two. Freeing 1.5 GB takes 5 ms, against 0.25.

`benchmarks/large_copy.py growth --servers 16 --mib 128` adds two servers at 90% of the limit. They end at 76 to 86%, after six splits. 3d58bc7 stayed at 60 to 90%.

## What went wrong

- Growth was exactly predictable before. It now depends on which partitions get the rows, and the first estimate let a simulated server pass its limit by 0.5%.
  Reservations now add a chunk times the square root of the number of partitions.
- The suspension was first tested when a fragment was applied. A large push staged during one, without a reservation, was committed after its end and took
  servers to three times their limit, as an independent, model-run check found. A fragment now carries the decision from its staging.
- I expected the extra work of creating a row to be the divisions. In the profile, dependent misses on the way to the partition's end, and
  reading the ids to rebuild an index, each cost more.
