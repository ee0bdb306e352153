# Large calls: threads, one pass, and bfloat16 arrays

## The problem

On 3d58bc7 one trainer with 260,000 rows of 64 floats per step used 0.9 cores, whatever the cluster. One thread planned, built, encrypted, sent, decrypted and
copied. A profile gave row copies 35%, the kernel 22%, TLS 18%, the fingerprint 8% and deduplication 8%. The goal was 4 times the bytes per second.
**The result is 2.9 times in C++ and 3.2 times in Python, so the goal is missed** for uniform ids. With Zipf ids it is 3.6 and 5.2 times.

## Roofline

A row is pulled and then pushed: 512 bytes. From measured primitives, a client needs about 200 ns per row, so 8 threads could do 40 million rows/s. Three replicas
need about 520 ns, but take 2,100 ns. So 16 server threads allow at most 7.6 million rows/s, five times 3d58bc7, and only if they never idle. Once the client has
threads, the servers are the limit.

## Options for the threads

| Option | Why not, or result |
|---|---|
| Several sessions in one client | An emulation gave 2.5 times, but a push is no longer atomic. |
| A session whose requests several threads share | Locks in the protocol, which the simulator would not run. Not built. |
| Further connections, on helper threads | Handshakes on the first large call, and routing must know two kinds of connection. Not built. |
| Move the open connections to helper loops, below `Transport` | Chosen: `ThreadedTransport`. The session is unchanged. They return 100 ms after the last large call, so small steps after a large fill pay no hand-over. |

Sorting, building and the copies of replies use a separate `ThreadPool`, which the simulator leaves null. A unit test checks that both ways build the same bytes.

## Other changes

- **One pass.** The fingerprint is a sum of per-row NH hashes, keyed by the row's position, so it is computed while the row is copied, on any thread.
- **Duplicates** are found after the sort by range, in a table that fits the cache, and are listed so that they can be prefetched. They were a linked list.
- **Requests of 256 KiB** instead of just over 1 MiB, which took a block of 2 MiB. A pull's window now covers all ranges; it used to cover them one after another.
- **`BurstArena`** keeps the blocks beyond the pool's 64 MiB on huge pages.
- **bfloat16 arrays** are copied as they are. With duplicate ids the part travels as float32 by default, since rounding the sums would change the results of existing programs.

**Not built: sending fragments while the others are built.** An invalid value must be refused before anything is sent, and the step of a retry depends on the
fingerprint. Both are known only after the pass, so streaming needs a second pass or an abort. The build is 8 ms of a step of 61 ms, which bounds the gain at 15%.

## Measurements

`benchmarks/large_trainer.py --table-rows 100000 --seconds 1.5`, 3d58bc7 and cac55ef alternately, on an otherwise idle virtual machine with 32 AMD EPYC cores.
TLS, three replicas, four servers of four threads, 26 tables. Million distinct rows per second, of each run. The machine slowed by a sixth over the three rounds.
The later commit also has a new row store and other changes to the servers.

| One trainer | 3d58bc7 | Now | Ratio of medians |
|---|---|---|---|
| dim 64, uniform, C++ | 1.55, 1.48, 1.32 | 4.27, 4.28, 3.87 | 2.9 |
| The same with `thread_count = 1`: all changes but the threads | | 1.72, 1.69, 1.65 | 1.14 |
| dim 64, uniform, Python (now with `out=`) | 1.47, 1.35, 1.18 | 4.26, 4.47, 3.85 | 3.2 |
| dim 64, Zipf 1.05, C++ | 0.93, 0.80, 0.74 | 2.90, 3.03, 2.89 | 3.6 |
| The same with `thread_count = 1` | | 1.06, 1.06, 0.94 | 1.3 |
| dim 64, Zipf 1.05, Python | 0.58, 0.58, 0.50 | 3.03, 3.09, 2.76 | 5.2 |
| dim 1, uniform | 11.5, 10.4, 8.9 | 30.0, 30.3, 29.8 | 2.9 |
| dim 1, Zipf | 2.41, 2.03, 1.31 | 11.0, 11.4, 10.5 | 5.4 |
| dim 8, uniform | 5.80, 4.86, 4.36 | 17.7, 18.4, 18.1 | 3.7 |
| dim 1,024, uniform: the worst case | 0.13, 0.13, 0.11 | 0.35, 0.35, 0.36 | 2.7 |
| dim 1,024, Zipf | 0.10, 0.09, 0.08 | 0.30, 0.29, 0.30 | 3.3 |
| 2,048 rows, servers of one thread | 0.90, 0.81, 0.70 | 0.76, 0.69, 0.75 | 0.93, within the drift |

| Servers' ns per row: 8 trainers of 104,000 rows, servers of one thread | 3d58bc7 | Now |
|---|---|---|
| float32 | 1,550, 1,734, 1,839 | 1,728, 1,526, 1,944 |
| bfloat16 | 1,070, 1,272, 1,429 | 1,194, 1,073, 1,090 |

- **Threads cost CPU:** 860 ns per row in the client, against 550 with one thread and 590 before.
- **A server core gained nothing measurable** in float32, against a goal of twice the rows. I had expected smaller requests and the arena to help, since they remove
  page faults and cache misses. With bfloat16 it does 1.6 times the rows of 3d58bc7 in float32, against a goal of 3.
- **The single pass gained less than I guessed** for uniform ids: the build takes 31 to 34 ms on one thread, and took 30 to 39 ms.
- `BurstArena` alone, with a million rows per step on six cores of a busy machine: servers took 1,313, 1,320, 1,427 ns per row without it and 1,157, 1,098, 1,363
  with it, and the client 476, 479, 497 against 462, 384, 461. That machine's noise is as large, so this is only an indication.

## Second attempt: still 3.1 times

3d58bc7 and 71c44c4 alternately, with the same command, on an idle machine with 32 Zen 3 virtual cores. Its host withheld CPU time in the second run of 71c44c4.

| Million rows per second | 3d58bc7 | 71c44c4 | Ratio of medians |
|---|---|---|---|
| Uniform, C++ | 1.43, 1.54, 1.29 | 4.47, 3.81, 4.50 | 3.1 |
| Uniform, Python | 1.35, 1.19, 1.50 | 4.25, 3.29, 4.53 | 3.1 |
| Zipf, C++ | 0.82, 0.92, 0.85 | 3.15, 2.01, 3.33 | 3.7 |
| Zipf, Python | 0.60, 0.54, 0.59 | 3.23, 3.00, 3.20 | 5.4 |

**What stands in the way.** Four times needs a step of 45 ms, and it takes 58: the pull 30, which includes applying the previous push, the build 7.5, and staging 21.
The busiest of the 16 server threads computes for 35 ms of those, and nothing can overlap with the build. So the limit is 42 ms with these servers, if they never
wait otherwise. The servers' 2,100 ns per row must fall first.

| Option | Result |
|---|---|
| Sort ids in runs of one table, and prefetch the 64 output sequences | Kept. Planning 260,000 ids on one thread takes 2.3, 2.4, 2.6 ms instead of 4.1, 3.7, 4.0. |
| A pull window of 64 MiB instead of 16 | 4.66, 4.67, 4.67 million rows/s, so 4% more. Not kept: it exceeds the 32 MiB beyond which a server refuses the pulls of one connection. A window per server would be safe. |
| The same with 16 client threads | 4.82, 4.67, 4.78 |
| A window of 4 MiB, so that replies stay in the cache | 3.83, 3.88, 3.70, and no less CPU time. My guess was wrong. |
| The same with requests of 64 KiB | 3.10, 2.99, 1.79 |
| Seven threads per server | 5.36, 4.91, 4.72 |
| Build each fragment in a cached buffer, and copy it with non-temporal stores | On six Zen 5 cores the build takes 4.8 to 5.0 ms instead of 5.5 to 5.8. That is 1% of a step for x86 intrinsics, so not kept. |
| The caller's arrays on huge pages | 8% less client CPU time. The caller decides that. |

## Small steps

One trainer with 512 ids in two tables, on four servers of one thread. On the idle machine, the median step time of three runs was 0.95 to 1.10 times that of 3d58bc7
for widths 1, 8, 256 and 1,024, uniform and Zipf, and 1.25 to 1.27 times for width 64, whose runs (1.47, 1.81, 1.85 ms against 1.65, 1.37, 1.45) overlap. To remove the
drift I kept both clusters running on six cores, and alternated 15 runs of 0.2 s. Medians of the paired ratios, uniform and Zipf:

| Width | Step time | Client CPU | Server CPU |
|---|---|---|---|
| 8 | 1.13, 1.07 | 1.13, 1.12 | 1.09, 1.07 |
| 64 | 1.03, 0.98 | 1.07, 1.10 | 1.02, 1.03 |
| 1,024 | 1.08, 1.05 | 1.10, 1.06 | 1.05, 1.05 |

An earlier series of 9 pairs, before both changes and on a busier machine, ranged from 0.96 to 1.26 over all five widths.

**So small steps are up to 13% slower**, and I have not found why: planning and building are 22 us of the client's 500. The worst case was width 1,024, with 1.62 times
the client CPU. Its push of 2.1 MB moved the connections to helper threads, because pushes had their own threshold of 2 MiB. Both now use `kMinLargeCallBytes`.
Some of the causes were [found later](small-calls.md).
