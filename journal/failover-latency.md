# Latency during a failover

## Problem

A push is timed from when it was due, so a stall leaves a backlog. Five bounds were missed:

| Scenario | Bound, ms | Before, ms |
|---|---|---|
| `standard`: push p99 during the copy | 50 | 84 to 98 |
| `two_silent`: longest call | 750 | 866 to 1,031 |
| Resizing: longest call | 200 | 217 to 232 |
| `range_copy_isolated`: push p99 during the copy | 50 | 198 to 259 |
| [Random faults](soak.md): quiet push p99 | 50 | 1,380 |

The first guess was that copies compete with the backlog. **It was wrong.** Sending no rows for the first 1.5 s left the
backlog of `range_copy_isolated` unchanged (181 against 172 ms). The causes showed in each thread's CPU time, sampled every
10 ms from `/proc`, beside the managers' log.

Figures are from runs of 6 to 8 s on a quiet 32-core machine. Each is one run. The machine's speed varied by 15% between
series, which matters near saturation, so each comparison is within one series unless it says otherwise.

## What helped

| Cause | Change | Its own gain, ms |
|---|---|---|
| Without coalescing, each worker opened a connection per moved range at once. That saturated the workers for 200 ms. | A range shares an open connection until a random time within 1.5 s. In a large cluster, a worker is already connected to the new head. | `standard`, p99 of the second 100 ms: 122 to 10. Longest call: 124 to 57 |
| An idle worker discovered the crash with its next push, and sent it twice. | A closed connection requests the next map. | Retries: 10,561 to 5,927 and 6,522. Latency unchanged |
| Workers paused on reaching 2,048 descriptors. With threads, Linux waits for an RCU grace period to double the table. | Grow the table before starting threads. | Copy p99: 35 to 7 and 9 (next series) |
| The same pauses made the bench isolate its second victim 160 ms late. | The same. | `two_silent`: 832 to 714 (next series) |
| Page faults of the joiner log took 40% of a joiner's CPU time. | The log uses the page pool, which faults and frees in the background. | `two_silent`, quiet p99: 602 to 463; repair 4.4 to 3.9 s. None for `range_copy_isolated` |
| Workers resent after 300 ms, shortly before the eviction made them resend again. | A timeout of 500 ms. Measured with 600 and 700. | A fifth to a quarter fewer retries; `range_copy_isolated`: 217 to 172 |
| A drained head dropped its unfinished entries. Their workers polled for a map after 150 ms. | It answers RETRY. | Resizing: 217 to 128 (next series) |
| After two adjacent failures, a sole member is head, tail and source of two copies, besides its healthy chains. | It becomes the middle of those; with range groups, [the tail](copy-rate.md#limited-links). | `two_silent`: 1,029 and 704 to 683 and 662 |
| An etcd election that outlasted two requests doubled their timeout. | It doubles only from the third round. | Not isolated: stalls are 0.33 s or 0.69 s, and were 0.34 s or 1.29 s, in two runs each |

Calls of 1.0 and 1.4 s also stopped appearing once a `kWrongRoute` on any connection to the head caused a retry.

## Range groups during a repair

With range groups, pushes were slow for the whole repair. The suspects were the copy and the joiner, but the threads' CPU time showed
three servers at 63 to 73% and four at 30 to 46%, from 48% each. A client begins each group where the previous one ends. The failed
server cut a group short at the same range for everyone, so all clients continued with the same gateways, and opened connections to them.

Groups are now planned as if the joiners were members, and only those of the joiner are divided among its neighbours. The threads
then took 30 to 40% each, on a machine too loaded to compare latencies. The costs of `order_degraded_chains` predate range groups
and were not measured again. The copy window has [its own entry](copy-rate.md).

Three alternating runs of `standard` for 10 s, with TLS and a crash, on a quiet Zen 3 machine. They include every other change between the commits:

| Commit | Push p99 of the run, ms | Longest call, ms | Repair, s |
|---|---|---|---|
| 43b1c96 | 66, 94, 135 | 150 to 224 | 3.8 to 4.1 |
| ef68514 | 9.7, 14.2, 9.3 | 44 to 60 | 1.9 to 2.3 |

On ef68514, the p99 of each 200 ms is 8 to 16 ms during the copy, and 5 ms otherwise.

## Connections to spares

With 2,000 workers, the handshakes with the spare doubled the workers' CPU time for 1.5 s after an eviction, while they had a backlog. Clients now
connect to spares in advance. In `range_copy_isolated` with a quarter of the rows, that alone took push p99 during the copy from 38 and 43 ms to 23.
[More gateway work for threads without replicas](patches/gateways-on-idle-threads.patch) gained nothing beyond it (26 ms).

Three alternating runs of 10 s with all rows gave 20, 21 and 10 ms, against 359, 442 and 430 ms on 43b1c96. They include the shorter failure timeout.

## What did not help

| Attempt | Result |
|---|---|
| Halve the copy window when the round trip rises by 3 ms or 1 ms | `range_copy_isolated`: 172 and 164, against 172 |
| Shrink it by an eighth when the round trip rises by 10 ms | No gain. On separate machines, an overloaded source took 42 s to repair instead of 12. Removed |
| A window three times as large | `two_silent`: 979 and 689, against 683 and 662 |
| One prefault thread instead of four | 623 against 738, then 1,208 against 943 |
| Order degraded chains by the load of threads instead of servers | `one_silent`, copy p99: 214 and 227, against 199 twice |
| Share connections for 3 s longer | `one_silent`, copy p99: 179 twice. Not kept, because it would cover the whole copy |
| Copy the ranges of a link one after another | Within the noise. Kept, because one window per link stops many streams from each filling a slow path, and ranges with one member go first |

## What remains

If the busiest thread can serve c times the offered load, a stall of S leaves a latency of S/c² at the moment when the last
stalled push ends. That is where "during the copy" begins. In `range_copy_isolated`, S was the failure timeout of 500 ms, and a
tail is one thread with c = 1.8, which predicts 154 ms. The bound of 50 needs c = 3.2 or a timeout of 160 ms. That is less
than busy machines pause, so the timeout [now adapts](short-absences.md).

The same ratio decides the random faults. One silent failure drains within 1.6 s. Two leave the sole members at c of about 1
until their repair ends. A local cluster of 8 servers on 32 cores gives each two threads; on its own machine it has four.

| Threads per server; 200 s, 26 faults | Quiet push p99, ms | Longest call, s | Push p50, ms | Server CPU per pair, us |
|---|---|---|---|---|
| 2 | 531 | 1.2 | 2.7 | 111 |
| 4 | 6.7 | 1.5 | 2.7 | 156 |

A local cluster keeps its default, because trainers on the same machine need the other half of the cores.

Two results of the final measurement of bb8fa41 were not investigated: one of three
resizes had a call of 318 ms, and a crash during a checkpoint had one of 821 ms.

`16_servers` at half the rate once had a quiet push p99 of 7 ms. Alternating runs gave 15, 44 and 1,228 ms before these
changes, and 2,044, 502 and 58 ms after them. The machine's variation is too large to show or exclude a regression.
