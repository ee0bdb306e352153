# Replacing a slow server

[Later rules](eviction-rules.md) have changed the timeouts, and replaced the rule for 200 ms of lag.

## Problem

Every push touches every range, so a server with 60 ms of delay, 1% packet loss or too little CPU time delays all workers. The managers
replaced it only once a link lagged by 200 ms. A wrong verdict costs a full copy, just when an overloaded cluster can least afford it.

## Options

**Ping lag.** The first design evicted a server whose links lagged by 25 ms, eight times more than the others. Overload also queues at one
server, so it required that the server had carried similar traffic without lag before. It passed in the simulator, and never ran on a
real cluster: logging the candidate signals there showed that lag separates nothing. Its patch is `journal/patches/slow-servers.patch` of
commit 4d97cfa. These are samples of 0.5 s, at half the standard load on a busy machine:

| Case | Ping at the server; between the others, ms | TCP's round trip, ms | Retransmitted segments |
|---|---|---|---|
| 60 ms of delay | 62-737; 2-51 | 61-65; up to 10 | None |
| 1% loss | 12-83; 18-129 | Up to 8 everywhere | About 1%; none |
| Every link limited to 80% of its traffic | 27-128; 27-132 | 1-29 everywhere | Single bursts of up to 2% |

**Causes** (chosen). Heartbeats report the path's delay, its loss and each thread's wait for a CPU. They need no history, so a server that is
slow from its start is found too. [Architecture](../docs/architecture.md#slow-servers) has the limits.

- TCP's round trip is 20 ms on an idle link, because of delayed ACKs, and ends at a proxy. It replaces the ping only under a backlog.
- Retransmissions that the peer reports as duplicates are subtracted, because the 40 ms timeout races the delayed ACK.
- Losses are counted per answered ping, and must recur. A burst or a partition is one sample.
- The wait for a CPU is the loop's busy time, including late wake-ups, minus its CPU time. Unlike the run queue's statistics, that
  should also cover SIGSTOP and stolen time, which were not run.

The server is evicted, not drained: a draining member delays every push until its copies end, and may be their source.

## What the first real run found

With 60 ms of delay, calls took 2.5 s and the server was back in its chains 1 s after its eviction.

- A LAN connection has a small congestion window, which grows slowly at the new round trip. The cluster all but stopped.
  Time in which a link lags by 200 ms now counts double.
- The next ping waited behind that backlog, so the link kept reporting its old delay. The rule for 200 ms of lag evicted first, without
  an exclusion. An unanswered ping now takes TCP's round trip.
- The catch-up then ran for 3.6 s over the slow links. A server that is catching up may now be evicted as slow.

## Results

`slow_server.py CASE` at the standard load on 32 cores, for 11 to 13 s. Each figure is one run, and they did not alternate with 43b1c96.

| Case | Eviction, s | Push p99 within 50 ms again, s | 43b1c96 |
|---|---|---|---|
| `delay` | 1.3 | 7.8 | Not run |
| `loss` | 3.0; at half the load 3.4 | 5.6; at half the load 3.4 | No eviction; 78% of the steps |
| `cpu` | 1.6, 1.5 | 7.5, 6.4 | Not run |

Most of that time drains the steps that fell behind before the eviction, while the copy runs. Another run of `delay`, beside a compilation,
was 0.9 s behind before the fault. It evicted after 1.7 s and never recovered.

## Wrong verdicts

`slow_server.py CASE --scale 8 --set duration_s=9`, with the standard step rate unless the case sets one. Each ran once on 32 cores and
evicted nobody.

| Case | Steps completed | Push p99, ms |
|---|---|---|
| `overload` | 44% | 5,082 |
| `hot_range` | 100% | 140 |
| `saturated_links` | 78% | 2,103 |
| `busy_cores` | 52% | 4,629 |
| `cpu_everywhere` | 67% | 3,134 |
| `loss_everywhere` | 100% | 108 |
| `delay_everywhere`: 10 ms, at an eighth of the step rate | 100% | 176 |

On separate machines, filling a table saturated the network, and a healthy server was replaced for round trips of 16.8 ms against its
peers' 2.0. The limit is now 40 ms while a link has a backlog, which only a unit test covers.

## Limits

- With 60 ms of delay at every server, calls take several seconds. In one of two runs, a pause of one server then began a cascade of
  evictions, for links that stayed silent for 1 s and for a late map. None was a verdict of slowness. The cause was not isolated.
- A CPU that is slow, but not shared, looks like a hot range.
- Loss is found only on links that lose about a packet a second or more.
- One slow path between two servers evicts neither, below 200 ms of lag.
- A spare has no links, so its speed is unknown until it has its copies.
