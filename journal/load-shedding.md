# Shedding gateway work

## Problem

Every step visits every server, so the cluster runs [at the pace of its worst machine](time-at-full-size.md#what-stands-in-the-way), which changes within a minute.
Replacing that machine costs a copy, and another is soon as slow. A profile of a saturated server shows what can move without a copy:

| Work | Share | Limit with half a core, if it moved, as a share of the capacity |
|---|---|---|
| Gateway: client sockets, cipher, replies | 38% | **81%**, against 50% |
| Log entries of pulls | 6% | 53% |
| Being head or middle | 10% | 56% |
| Row updates, deferred | 15% | 59% |

So shedding can make such a cluster 1.6 times as fast. At 75% of the capacity, the slow server is then still 93% busy.

## Design

A thread sends a `GatewayAdvice` to a share of its clients, which then plan their range groups without that server. `LoadShedder` sets the share.

| Question | Chosen | Rejected. Only the prototype's figures and the trace are measurements |
|---|---|---|
| Who notices? | The server, which compares itself with its chain neighbours | The client: the groups of four neighbours pass through the slow server too, so five gateways look alike, and one call per 200 ms is too few samples |
| Which new route? | The group is divided in two, and four neighbours share the parts. That adds 41% to the gateway work of the busiest, and one message to a third of the clients | Shifting all groups along the ring keeps them whole, but adds 50% at two thirds of all servers. Random ties added 57% at the two nearest, which a trace showed saturated before the slow server |
| How does the advice travel? | At once if the CPU is the cause, and otherwise with the next reply | Only with replies: a whole step's backlog builds up first. Always at once: in a prototype, those packets made a packet-limited server collapse |
| How does it end? | By a withdrawal, with the connection, or after 10 to 20 s | Short leases: each renewal is a call through the slow server |
| Several threads | Each has its own share, and all see the server's fastest link | Each thread's own links: the threads with the most clients have none |
| Lag as evidence | Over 4 ms on all links, 2.5 times that of the fastest neighbour, and no busy thread | A fixed limit: on separate machines the typical round trip is 10 ms, and the slow one's 50 |
| Copies and backlogs | The pressure must exceed the neighbours' mean by 0.2. Beside a joiner, busy time alone never suffices | The prototype's margin of 0.1, without the second rule: catch-up took 2.1, 8.8, over 9 and 5.8 s, against 2.4, 1.6, 4.7 and 4.9 |

## Results

One binary with shedding off and on, so both have [paced links](link-pacing.md). Three alternating runs with different seeds, on an idle 32-core virtual machine:

| `moving_slow_server.py` | Off | On |
|---|---|---|
| Closed loop with a half-core server, steps/s | 8,781, 9,471, 8,950 | 12,462, 12,829, 11,161: **1.42, 1.35 and 1.25 times** |
| Closed loop, nobody slow, 4 s | 12,408, 12,772, 13,038 | 12,690, 12,946, 12,814 |
| 75% of that rate with a half-core server: push p99, ms | Not run | 35, 30, 36; all steps |
| Hot rows, saturated, three placements, steps/s | 11,781, 11,709, 12,042 | 13,639, 15,531, 13,995 |
| Two of six servers crash below 80% of the capacity: catch-up, s | 2.2, 1.1, 2.0 | 1.7, 1.4, 1.6 |

The crash runs had no violation. That figure was cut from the output of the others, but was 0 in all the runs below.
The runs of 4 s include a cold start and understate the capacity, so the third row's load was below 75%. The hot rows are one wide row and three tiny tables that every step of 300 workers uses, on 8 servers with `coalesce = false`.

Single runs beside compilations:

| | Before | With shedding |
|---|---|---|
| `--load 0.75`: steps; push p99, ms | 0.4.0: 96%; 788 | 100%; 158, and 26 to 32 in the quietest seconds |
| Hot rows at 15,000 steps/s, three placements: steps | 0.4.0: 76, 60, 54% | 77, 73, 66% |
| Two crashes near 80%: catch-up, s | Off: 4.2 | 4.5. No share exceeded 30%, and all were back at 0 a second after the repair |

Clients of 0.4.0 on new servers, and new clients on servers of 0.4.0, each completed a short run with a slow server and no violation. A client that does not use groups keeps its routes.

## What failed

- **One pause shed everything.** A stall of 40 ms took the share to 100% when the thread was already running again. A sample now counts for at most 15 ms.
- **A controller per bottleneck, with a quick return** ([patch](patches/two-shedding-controllers.patch) of its last form). On 64 machines the worst ones shed 50 to 80% of their clients, and their packets fell from 13,000 in and 12,000 out
  to 7,500 and 4,000 a second. But their trouble is stalls of 20 to 600 ms, between which they look healthy, so the share fell from 1.0 to 0.4 within 5 s. Clients now return at 5% a second, unless the neighbours are worse off.
- **A tolerated lag of 8 ms.** Paced links hold a packet-limited server at 5 to 8 ms, so it did not shed.

## What stands in the way

- **p99 of 30 ms at 75% is missed.** The slow server has then shed all its clients and is 93 to 95% busy, so any pause leaves a queue that drains at a few percent. Only less work per link would help.
- **Hot rows gain up to a third,** and miss 90% of the steps. In a trace, the busiest servers were 85 to 90% busy, at the threshold, with neighbours only 15 to 25 points below.
- **[8,000 packets a second](link-pacing.md#8000-packets-a-second-missed) is missed** when the limit moves to a neighbour of the previous slow server. The advice takes a step to act, and TCP's retransmissions start sooner.
  Not built: letting the neighbours send the advice, at once and over their own network.
- **The slow return has a price.** After a preload or a burst of handshakes, healthy servers kept shares of 15 to 88% for up to 20 s. Their neighbours have a reserve then, or the clients would return sooner, but they start from a higher load if they become slow.
  A faster return for a server that has been no worse than its neighbours for a second was not tried.
- Large requests, and pushes with `atomicity = "range"`, use no gateway and are not diverted.
