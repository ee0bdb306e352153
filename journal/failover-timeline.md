# The time of a silent failover

## Problem

The longest call took 202 to 225 ms after one silent failure, and 388 to 412 ms after two. The timeout is only 100 ms.

The managers' logs, the bench's history and `perf record -a -k realtime` gave this timeline for two isolated servers under
standard.toml, with a longest call of 370 ms:

| From the fault, ms | Event |
|---|---|
| 100 | The timeout ends. The neighbours report it with their next periodic heartbeat. |
| 127, 153 | etcd has stored the first and the second eviction. Clients resend after each. |
| 150 to 300 | The workers' processes and the spare are saturated: 46% and 62% of their time is spent in faults of huge pages, for buffers. |
| 300 to 370 | The sole members work off the resent requests. |

New connections and `SYNC` were not the cause: after one failure, the accepting threads were at most a third busy.

## Changes

| Cause | Change | Its own gain |
|---|---|---|
| A stall pins more buffers than training ever did. | Fault the buffer blocks in beforehand. | Not isolated. With the next two, one failure went from 275 to 140-180 ms, and two from 370 to 253. |
| The witness reported up to 50 ms late. | It sends a heartbeat every 10 ms while a link has been silent for 55 to 200 ms. | Not isolated; up to 40 ms. |
| Two failures made two maps. | A server at three quarters of its timeout is evicted with another. | 6,000 to 8,100 retries in five runs with one map, and 12,400 in one with two. |
| A gateway releases the other replies of a stalled group late. They raised the client's smoothed latency, which postponed its subscription to the next map. | The time of the subscription is fixed when the request is sent. | With a timeout of 200 ms, the oldest quarter of the calls had ended 170 to 250 ms after the rest. |
| A client polled random servers for the map, failed ones included. | It prefers those without an unanswered probe, and a stalled client subscribes again after a map. | In 30 simulated runs, with the previous change: calls end up to 7 instead of 73 ms after the eviction. |

## What did not help

Three alternating runs of 6 s on a quiet Zen 3 machine. The figures are the longest call in ms, from its submission.

| Attempt | One failure | Without it | Two failures | Without it |
|---|---|---|---|---|
| [Refill the logs' page reserve with four threads](patches/parallel-reserve-refill.patch), since one was saturated | 196, 191, 199 | 191, 209, 196 | 263, 298, 305 | 251, 288, 324 |
| [Resend in range groups](patches/resend-in-groups.patch) | 218, 174, 185 | 179, 173, 156 | 276, 398, 216 | 306, 287, 240 |

## A shorter timeout

`min_failure_timeout_ms = 65` gave 148, 129 and 129 ms after one failure, against 179, 173 and 156. It is not the default, because
short pauses should be far more common than failures. With it, a pause of 85 ms caused calls of 154 and 183 ms and a catch-up of 100 MB.
With the default they took 101 and 99 ms. An idle link is silent for up to 50 ms anyway, so there a pause of 15 ms suffices.

With a busy loop on each of 32 cores for 15 s, the default and the fixed timeout of 500 ms both completed every step, and evicted nobody.

## Results

Three alternating runs of standard.toml for 5 s, with the isolation after 3 s. The Zen 3 machine's host was contended.

| Longest call, ms | 43b1c96, from the due time | Now, from the due time | Now, from the submission |
|---|---|---|---|
| One silent failure | 807, 724, 781 | 220, 196, 217 | 220, 196, 217 |
| Two | 1,503, 1,389, 1,367 | 659, 573, 491 | 290, 308, 270 |

The difference after two failures is the backlog of the saturated sole members. On another machine, f672aec also connects to spares in
advance. Its three runs of two failures gave 188, 815 and 1,698 ms from the due time, and 187, 338 and 358 ms from the submission.
A compilation ran beside the last two.

## Threads

Two failures leave the sole members saturated until their copies end. A local cluster of 8 servers on 32 cores gives each two threads; on
its own machine a server has four. The same machine and runs:

| Threads | Longest call, ms | Push p99 outside the 2 s after the fault, ms | Server CPU per pair, us |
|---|---|---|---|
| 2 | 306, 287, 240 | 1,016, 765, 171 | 172, 145, 131 |
| 3 | 209, 224, 217 | 41, 90, 14 | 194, 193, 181 |
| 4 | 198, 247, 192 | 26, 25, 17 | 204, 200, 195 |

On a faster machine with two threads, 52 s of random faults, with three double failures, had a quiet push p99 of 12.8 ms.
