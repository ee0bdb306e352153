# Fewer packets per server

**Problem.** On [separate machines](time-at-full-size.md) the cost is per packet, and the slowest machine sets the pace. `benchmarks/moving_slow_server.py --packet-limit N` shows the same on one:
12 servers, 1,000 workers, 5,000 small fused steps a second, and one server at a time whose packets are capped. With 0.4.0, push p99 was 0.1 s at 12,000 packets a second, 2.5 s if the server
received commit notices, and 2.7 s at 8,000. [The comparison](limits-comparison.md) has the alternating runs of the result. The figures here are single runs of 5 to 10 s on a shared machine, unless three are given.

## Where a server's packets went

TCP segments per second in both directions, from `ss`. Each row includes the changes above it.

| | With clients | Pure ACKs among those | Links |
|---|---|---|---|
| 0.4.0 (an earlier study) | 5,800, and 7,000 to 10,000 more at one head in eight | | 15,800 |
| Links written once per millisecond (the same study) | The same | | 3,600 |
| Notices start at a range that rotates with the client | 7,550 | 2,950 | 3,700 |
| Notices go to a gateway, which keeps delaying its ACKs | 6,300 | 1,950 | 3,550 |

The limit with clients is 5,830: 3,330 for four groups' requests and replies, 830 for the notices, and 1,670 ACKs, one for the last packet of each exchange.

## When a link waits

| Rule | Result | Kept |
|---|---|---|
| 1 ms on a thread with 160 connections (the prototype) | It delays a lone active client among idle ones, as well as pings and copies, and misses a server that has shed its clients. | No |
| 5 us per client that used the link in the last 50 ms, up to 1 ms | A closed loop of 48 workers completed 21,431, 21,468 and 22,010 steps, against 25,544, 25,507 and 28,812 unpaced. With 256 workers: 28,576, 26,548 and 26,546 against 27,162, 28,175 and 30,366. | No |
| The same, counting only clients that were absent in the 50 ms before | 48 workers: 26,878 and 26,565 against 25,710 and 25,211. | Yes |

I had expected saturated servers to hide the wait, and they did not. A client that skips 50 ms has long steps, so a few milliseconds cost it little.
Only entries, relayed requests and replies, acknowledgements and notices wait. Any other frame takes them along.

| Without a slow server | Segments per second in the cluster | Push p50 / p99, ms |
|---|---|---|
| The workload above, with 1% loss | 179,000 to 102,000 | 3.0 / 81 to 4.8 / 67 |
| 250 workers, 64 ranges on 8 servers | 286,000 to 208,000 | 3.4 / 6.7 to 3.6 / 6.3 |
| 80 such workers | 148,000 to 135,000 | 2.7 / 4.8 to 2.5 / 4.9 |

**The cost** is the first row's 1.8 ms, with a thousand workers.

On a path with a queue, the interval grows to half of TCP's smoothed round trip above its minimum, up to 8 ms. Taking the queue from two successive pings reacted after 150 ms, and gained nothing at 8,000
(p99 2,359 against 2,543 ms). TCP's figure reacts within ten writes, but on an idle link it includes delayed ACKs, so it counts only while two segments are in flight.
At 8,000 it held the queue at 25 packets for 1.3 s, until a burst began the collapse below.

## Each change at 12,000 packets a second

| | Push p99, ms |
|---|---|
| Pacing alone, at a server without notices | 7.9; 0.4.0 has about 100 |
| With rotation, so that this server gets its share | 27 |
| With the gateway's ACKs and the queue's interval, at the head that had all notices (`--seed 3`) | 15.5; with pacing alone 2,422 |

## Retransmissions

Once a call takes over 40 ms, delayed ACKs become packets of their own, and the retransmission timeout of 44 ms expires. At 8,000 the queue then grew from 200 to 4,000 packets in 0.8 s,
while retransmissions took 40 to 75% of the budget.

The plan was a longer timeout only while a path lags. **Linux cannot do that.** `TCP_RTO_MIN_US` enters the timeout at a connection's first round trip, and afterwards only bounds its decay.
Raised to 200 ms on an open connection, it left the timeout at 44 ms for 20 round trips. By `tcp_rtt_estimator`, it then also hides any variation below 200 ms, so the timeout stops adapting.
The 200 ms that [10,000 sessions](many-stalled-sessions.md) were meant to get therefore never applied: on separate machines, 96% of their retransmissions were needless.

| At 8,000, with pacing but no shedding | Push p99, ms |
|---|---|
| 40 ms, linear | 2,359 |
| 40 ms, doubling | 2,715 |
| 80 ms, doubling | 2,559 |
| 200 ms, doubling | 2,671 |

No timeout helps while the server lacks packets, so its clients have to move. What changed:

- In a cluster of 128 servers or more, and in any once it has 4,000 clients, connections open with 200 ms. With few clients that decays to 40 ms within about ten round trips. With many it stays.
- The minimum is never raised above a connection's present margin.

## 8,000 packets a second: missed

With shedding, the first slow server moves its clients within 0.5 s, and p99 in that second is 30 to 42 ms. The limit then moves to its neighbour, which by then has about 1.3 times its share of clients, or 8,200 packets
without any link. The advice needs a step of 200 ms to reach each client, and the queue's round trip passes 44 ms before that. Each of some 500 stalled connections then sends up to ten copies, and gets as many ACKs.
The server is evicted after 2.5 s, and that ends it. With the managers' later rules, p99 was [5.8 s](limits-comparison.md).

| Shortest timeout, ms | Push p99 at 8,000, ms | At 1% loss (0.4.0: 81) |
|---|---|---|
| 40 (kept) | 2,376 | 71 |
| 40, doubling | 2,411 | 67 |
| 40, with slower or faster shedding | 2,477, 2,487 | |
| 64 at the workers only | 2,296 | 79 |
| 100 on links; 40 or 64 at the workers | 2,709, 2,546 | 114 with 64 |
| 52 | 2,349 | 85 |
| 64 | **105**, no eviction | 100 |
| 120 | **90**, no eviction | |

One constant, `kShortRetransmissionTimeout`, thus trades one aim against the other, and 64 ms has no margin. It stays at 40, because the rule was to lose at most 5% under packet loss.
Not built: starting long and lowering the timeout after a real loss, which costs each client one slow call and cannot be undone; and holding replies in the server while all its links have a queue, which would also
delay every call on a machine that is merely slow.
