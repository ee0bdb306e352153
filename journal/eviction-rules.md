# When a live server is evicted

## Problem

At the limits, evictions made things worse. A server whose link was full was evicted and [returned to the same load](bugs/live-server-evicted-repeatedly.md).
On shared hosts, 10 to 15 of 68 machines were slow at any time, and [replacing them](bugs/slow-servers-use-up-spares.md) never raised the rate, while each copy lowered it to 15 to 35%.
Two rules judged slowness, with different conditions, and neither asked what the slowness cost.

## Options

Only the chosen rule was built. The others were rejected by argument.

- **Always require a spare.** A server that had all but stopped would then hold a cluster without spares for good.
- **Wait for the server's report that it has shed all that it can.** Shedding is exhausted within 0.4 s, before the shortest timeout, and older servers report nothing.
- **Tell a queue from a path's delay.** A limit on packets queues them below TCP, so both look like a long round trip. They also do equal harm, and differ only in how long they last.
- **Let the harm choose the timeout** (chosen). The measure of the throughput is the median of the servers' link traffic, because the slow server's own falls by 40% when it sheds.

| The server is far worse than its peers, and | Evicted after |
|---|---|
| There are spares for it and all that lag at least half as much | 12 s |
| The same, and it loses packets; or requests wait and the throughput is below two thirds | 2 s; with 200 ms of lag, 1 s |
| There is no spare, its links lag by 200 ms, and the throughput has halved or its links carry under 4 MiB/s | 12 s |
| The ring has a vacancy, or its range is hot | Never |

The 12 s exceed the 5 to 10 s for which `moving_slow_server.py` slows one server. The map stores the reason, so every manager excludes the server, also one that has just started.

## What failed

- The first reference for the throughput was its value when the server's links last had no lag. Filling a table makes all links lag, so that could be the value at the start of the filling.
  `slow_server.py delay` then evicted nobody in 2 of 4 runs that reached the fault. I inferred this cause from the code and a trace of a run that did evict. The reference is now a decaying peak.
- On 256 machines, the end of the job passed for a loss of throughput, and apparently evicted two servers. Requests must now wait in a log.
- Counting CPU waits only from 15 ms of lag missed a simulated server whose iterations take 30 ms. The limit stayed at 10 ms.
- Raising the common timeout only for silences below 500 ms would have missed most wrong evictions of 256 servers, whose median absence was 1.3 s. That was not built.

## Results

Single runs on a busy machine, which did not alternate with the previous release.

| Case | Before | Now |
|---|---|---|
| 24 servers lose a zone, and one link is then full (three runs of 22 to 40 s) | 4 or 5 evictions of that server, up to 90 maps; longest call 3.5 s | None, 20 to 22 maps; longest call 3.0, 2.8 and, with shedding, 2.6 s |
| The same for 75 s, at a load average above 200 | | None, 34 maps; longest call 3.4 s |
| A crash after two replacements of slow servers (three runs) | 7 of 8 serve | 8 of 8 |
| `slow_server.py delay`, at half of the load | 1.3 s, at the full load | 1.4 s |
| `slow_server.py cpu`, at half of the load, which keeps 85% of its steps | 1.5 s, at the full load | About 12 s |
| 256 servers and 128 spares on separate machines lose a zone, with a fixed timeout of 500 ms | Not run | No live server evicted under load |

## What stands in the way

- **Calls over 2 s after the loss of a zone.** The full link carried 1,100 to 1,500 of 2,000 steps a second, so a pull or push of all workers takes 0.7 to 0.9 s. The calls that wait for the failover,
  in which a manager dies too, then meet that queue and the copies. No eviction is involved. The managers do not know a link's capacity before it is full, so they give that server its share of the substitutes.
- **`moving_slow_server.py --packet-limit 8000`** can still collapse under retransmissions, and the server is then evicted after 2.5 s. That ends the collapse, so it was not delayed.
- **60 ms of delay at every server, with a pause,** evicts no other server in the simulator. The real runs shared their cores with compilers, and showed nothing.
