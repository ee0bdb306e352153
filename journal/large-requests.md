# Large requests on the server

## Problem

With a few large trainers a server core did as many rows as 3d58bc7, against a goal of twice in float32 and three times with bfloat16.
The servers had never been profiled under that load. **Both goals are missed: the result is 1.2 and 1.7 times.**

`large_trainer.py --trainers 8 --ids 104000 --table-rows 100000 --seconds 2.5 --threads 1`, alternately on an idle Zen 3 machine, with saturated servers:

| | 3d58bc7 | 2b91746 | Over 3d58bc7 in float32 |
|---|---|---|---|
| float32, ns of server CPU per row | 1,688, 1,547, 1,475 | 1,320, 1,323, 1,326 | 1.17 |
| Million rows/s | 2.25, 2.41, 2.56 | 2.98, 2.86, 2.79 | 1.19 |
| bfloat16, ns | 1,295, 1,115, 1,342 | 924, 897, 906 | 1.71 |
| Million rows/s | 2.84, 3.44, 2.75 | 4.08, 4.24, 4.11 | 1.71 |

## Method

Eight trainers with 104,000 uniform ids of 26 tables per step, 64 floats, row-wise Adagrad, 64 ranges, TLS and three replicas. Four servers of one thread
each had a core of a Zen 5 virtual machine, whose other cores were compiling. Two clusters took turns every few steps. For single changes, a temporary build
timed each stage and switched variants every two steps, six to eight times each. A row is pulled once and pushed once. Differences under 2% are noise.

## Where the time goes

| Stage, ns of server CPU per row | Before | After | Its limit on that machine |
|---|---|---|---|
| Kernel: three sends and three receives. Sends are two thirds, and over loopback include the receivers' TCP | 315 | 340 | |
| Six passes of AES-GCM | 180 | 185 | 125, at the 12.5 GB/s of `openssl speed` |
| Three updates and one read, with their lookups | 460 | 280 | 100, without the lookups |
| Admission, validation and the rest | 95 | 115 | |
| **Total** | **1,050** | **920** | |
| 3d58bc7, in turns with it | 1,060 | 1,120 | |

Each column is one profile, scaled to the unprofiled runs. Page faults were already gone: under 200 in three steps, against 40,000 in 3d58bc7.

## Rows: prefetch one row per row

The lookup prefetched 64 records and their gradients in a burst, and then updated them. A prefetch blocks while the miss queue is full, so a burst
ends only when most of it has arrived, and the memory then idles during the arithmetic. A loop of row-wise Adagrad over cold rows and gradients, in ns per row:

| Prefetches | Median of 7 |
|---|---|
| None | 137 |
| Bursts of 64 rows, as before | 72 |
| Bursts of 32, 16, 8 and 4 rows, each 16 or 32 rows ahead | 83, 75, 65, 41 |
| One row per row, 8, 16 or 32 rows ahead (chosen: 16 to 32) | 37, 33, 39 |
| Rows and gradients are cached | 20 |

So the prefetch had to move into the optimizer's loop: `RowPrefetcher`. That needs the addresses of later rows, so `RowLookup` now finds the candidates of
1,024 ids first, and confirms them slice by slice. My first version deferred the division of full partitions to the end of those 1,024, and a test of the memory
estimate caught it. Now a candidate is trusted only while its store's version is unchanged, which also removed the special case for deletions.

## Each change alone

| Change | Rows per CPU second | Kept |
|---|---|---|
| The prefetcher, `MSG_MORE` and the three changes for bfloat16, against 3d58bc7 | 1.08, where the code before had 1.04; bfloat16 1.17, against 0.97 | Yes |
| A constant width for SGD and row-wise Adagrad | 1.04; bfloat16 1.07 | Yes |
| A width that is only known to be a multiple of 16 | 0.99 | No |
| No lookups for memory admission | 1.05 | Yes, as a tighter estimate |
| `MSG_MORE` between the writes of a frame | 1.00; sockets 328 to 303 ns | Yes |
| Writes of 220 KiB instead of 128 | 1.02; sockets unchanged | No |
| Keep the expanded key for successive records | A record of 16 KiB takes 1.23 us instead of 1.32 | Yes |
| End a read 32 KiB after a large frame, so that less of the next one is copied | 0.99 to 1.01 | No |
| Touch each record's page during the bucket pass; every fourth | 0.96; 0.93 | No |
| Slices of twice the size; three times the distance | 0.96; 1.02 and 0.98 | No |
| Buckets into the level 2 cache | 1.00 | No |
| Find a section's buckets while the next header loads | 0.98; with a prefetch of that header 1.03, but nothing on top of the constant width | No |

- **Admission.** A fragment reserved six times its size unless its rows were looked up. Eight staged pushes then exceeded a sixteenth of the free memory, so the head
  looked up each row twice more, and the other members once. A large fragment now reserves what its tables' rows would take, about 1.1 times its size.
- **`MSG_MORE`.** Eight TLS records are 282 bytes more than two loopback packets.
- **bfloat16** is validated without being widened, and gradients and replies are converted one slice at a time, in the level 1 cache.

I had expected the prefetcher alone to save 300 ns, **wrongly**. The loop above keeps its page tables cached, and a server does not. Judging by a pointer chase, the host
maps this machine with small pages, whatever the guest uses: 8,000 cached lines take 4 ns each when adjacent and 29 ns when 32 KiB apart. Half of the update loop still
waits at its prefetch instruction. Looking a row up once per chain would save the bucket passes, 57 ns for all four, but [replicas share no layout](row-partitions.md).

## Other shapes

Time per row of `apply_fragment` and `answer_pull` over that of the earlier lookup, with both builds in one process, as medians of 30 turns:

| Request | Update | Read |
|---|---|---|
| 32 rows of 64 floats, SGD; Adam | 0.83; 0.86 | 0.98; 0.98 |
| 1,024 rows of 1 float; new rows | 0.82; 0.95 | 0.83; 0.82 |
| 32 rows of 1,024 floats | 1.01 | 1.02 |
| 210 tables of 1 row; 22 of 2; 40 mixed ones of 4 | 0.99; 1.01; 1.00 | 1.03; 1.01; 1.04 |
| 16 cached tables of 4 rows | **1.21** | **1.31** |

The last is a cost of about 27 ns per section, which remains. The first version was 4 to 6% slower for short reads, because it prefetched no record until all buckets had
arrived, and 7% for wide rows, whose gradients the hardware prefetches better.

## What stands in the way

On Zen 5, sockets and the cipher take 525 ns, and the goal is about 550 for everything. A packet carries 46 KB and costs 17 us at its two ends, so larger writes have little left to gain.

| Option | Bound | Why not |
|---|---|---|
| Forward ciphertext | Two passes: 70 ns | A second record protocol for 8% |
| The client sends to all three members | Two sends and passes: 200 ns | It triples the output of the client, which is the bottleneck of a lone trainer |
| OpenSSL 4.0.1 | None: 12.5 GB/s like 3.6.4, and 3.4 against 3.7 without AVX-512 | |
| libsodium 1.0.22, AES-256-GCM | None: 1.5 GB/s | |
| libsodium 1.0.22, AEGIS-128L | 15.3 against 12.4 GB/s: 40 ns. With AVX-512 masked, as on Zen 3, OpenSSL has only 3.1 GB/s | Its TLS cipher suite is a draft, conda-forge has no static library, and Debian 12's version lacks the cipher |
| OpenSSL's AES-128-OCB | On Zen 3, 3.9 to 6.5 GB/s against 3.3 to 4.0 | TLS has no such cipher suite |

conda-forge has no AWS-LC, wolfSSL, ISA-L or intel-ipsec-mb, which Debian does have.
