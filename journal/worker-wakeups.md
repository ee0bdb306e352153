# A worker's wake-ups

## Problem

With a process per worker, each wake-up finds cold caches. A step of capacity.toml woke its worker 7.2 times, of which three are
needed: to push, for the acknowledgement and for the rows. Over loopback the sender pays too: a saturated server spent 14.5% of its
time waking workers.

## Method

A temporary build switched variants every 0.8 s within one verified run, with TLS, a process per worker and each server pinned to a
core. CPU time and wake-ups are from `schedstat`; cells are medians of three or four periods. Other work kept the 32-core machine's
load average at 20 to 130, so compare only within a table.

## Timers

2,000 workers at 5,000 pairs/s per server:

| Variant | Wake-ups per step | Worker us per pair | Server us per pair | Push p50, p99 in ms |
|---|---|---|---|---|
| The loop's timerfd is never postponed | 7.2 | 71 | 94 | 1.6, 2.4 |
| No timer fires in a normal step (kept) | 4.9 | 55 | 94 | 1.5, 2.3 |
| Also sleep 4 ms after each call, as the prototype did | 3.0 | 63 | 95 | 4.2, 4.3 |

The session disarms its commit, retry and heartbeat timers once they have nothing to do. An idle worker's loop then postpones its
timerfd, and lets the stall check wait up to 250 ms longer for the next call.

## Polling for replies

Of a call's two replies, the second finds warm caches, so the fixed sleep gained nothing above. With 64 ranges it took a step from 41
wake-ups to 3, and a server from 70 to 60 us per pair. But it adds up to 4 ms to any call, and ends too early when servers have a backlog.

| Rule for polling | Outcome |
|---|---|
| For a share of the idle time between calls | Under a backlog a worker has no idle time, so polling stopped just when servers needed it. |
| At intervals of 3/4 of the queueing delay | A poll that came just too early lengthened the call, which then counted as queueing. |
| After 3/4 of the queueing delay, then at each quarter | The added delay is at most a third of the real queueing, and decays with it. A lone worker whose calls grew took that for queueing: 17 ms per step instead of 7. |
| The same per size of call, and only if servers have 8 clients (kept) | Not timed separately. |

With the third rule, 32 workers in a closed loop woke 5.8 times per step instead of 11.4, and completed 2,240 steps a second instead of
1,980. Turning off the servers' own timed polling changed nothing there. A full socket or a retry ends a call's polling.

Waiting for a number of completions with io_uring would need no timer. It was not built, because containers often forbid io_uring.

## Range groups and a lone worker

A grouped request takes four hops between servers instead of two. Python's blocking pull and push of rows of 64 floats, in us per step:

| Rows | 3 servers of 4 threads: 43b1c96 | Grouped | Direct | 8 servers of 1 thread: 43b1c96 | Grouped | Direct |
|---|---|---|---|---|---|---|
| 1 | 648 | 574 | 547 | 619 | 686 | 734 |
| 8 | 887 | 1,457 | 1,055 | 775 | 958 | 748 |
| 64 | 1,414 | 2,437 | 1,604 | 1,081 | 1,313 | 1,058 |
| 512 | 1,449 | 2,199 | 1,762 | 1,402 | 1,673 | 1,296 |
| 2,048 | 1,903 | 1,853 | 2,155 | 1,750 | 1,381 | 1,462 |
| 65,536 | 25,954 | 23,787 | 25,354 | 22,916 | 23,597 | 21,216 |

32 workers in a closed loop were about 14% faster with groups. Each reply therefore states how many clients its thread has, and clients
use groups from 8 on. The crossover between 1 and 32 was not measured. Latency would be a worse signal, because groups remove the
queueing that would turn them on.

## Map polls under overload

In an overload of several seconds, a worker woke 30 times per step: every request passed the fixed threshold of 100 ms, so every client
polled for maps and probed members, and servers had to answer. The thresholds now count from twice the smoothed latency, up to 500 ms.
That change was not timed alone.
