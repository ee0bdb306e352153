# Runs on separate machines

Loopback has no delay, loss or uneven machines, and one machine cannot hold 64 busy servers. These runs look for what it hides.

The machines are virtual, on shared hosts, and each lost a varying share of its CPU time to other tenants, up to 40%. Their
network is a user-space tunnel with a round trip of 2 to 3 ms, which costs more CPU than the servers and saturates first.
So the yardstick is a **probe** that only moves a step's messages through chains of three: no rows, TLS or failure handling.
chainps ran with its defaults, TLS included, and `coalesce = false`. Latencies are p50 / p99 in ms. *Quiet* excludes the
2 s after a fault and the copies. The *longest call* counts from submission; all other push latencies from the due time.
Each row is one run.

## What the runs found

| Finding | Change |
|---|---|
| Filling 80 GB evicted three healthy servers as "persistently slow", in both of two runs. Under overload all requests queue at the slowest link, so each eviction only moved the queue. | A link that carries at least 4 MiB/s, and half of what it carried before it lagged, is saturated, not faulty. The price: a server that is slow from its start stays while it carries that much. |
| With 1% packet loss, a chain link was silent for 1 s after a failover, and a healthy server was evicted. Linux repeats a lost SYN after 1 s. | An unanswered SYN is repeated on a new socket after 200 ms. That did not suffice; see below. |
| After a partition healed, one manager readmitted a server, and 68 ms later one that had not yet heard it evicted it again. | Silence counts from the readmission. |
| Shard 0 of the bench failed before writing its history if the cluster was lost. | Fixed. |
| By reading: every shard of the bench fetched the status 50 times a second. | Only shard 0 does. |

Not changed:

- **Connecting.** 2,000 workers open 128,000 TLS connections in one burst and repeat about 100 requests each. No server was evicted for it.
- **Heartbeats.** With 70 servers of two threads, a manager uses 0.1 core.
- **Idle connections.** At long step intervals a pair costs a worker four packets instead of two, because TCP acknowledgements travel alone.
- **Checkpoints.** An idle cluster wrote three copies of 83.5 GB in 5.5 s. None fell under load at that size.

## 64 servers, 2,000 worker processes, 80 GB

full_size.toml with 256 rows per step (1 KiB messages) and a step every 800 ms, for 180 s. That is 2,450 pairs/s per
server, a quarter of the workload's rate. No higher rate was tried. Servers and 39 worker machines had 4 cores each; a
fortieth, which lost 40% of its CPU time, was left out. Every run completed all 450,000 steps, had no violation in
312.5 million rows, and ended with three members everywhere. A repair copies 3.8 GiB per server.

| Code | Destroyed under load | Quiet push | Longest call (ms) | Repair (s) | False evictions |
|---|---|---|---|---|---|
| Before the saturation rule | One | 24 / 76 | 1,167 | 40 | 3, while filling |
| The same | One; then two of a chain, 1.3 s apart | 30 / 78 | 848; 1,925 | 21; 73 | 3, while filling |
| With it; fixed copy window | One; then two of a chain at once | 26 / 86 | 1,549; **3,057** | 31; 37 | 0 |

Five of the last run's 900,000 calls exceeded the bound of 2 s. The cause was not found. The suspect is that all workers
connect to both spares just as the copies saturate their tunnels.

The probe ran for about 10 s at a time, on 60 of the servers and with at most 880 workers. Its figures are the median
over the worker machines.

| Probe | Pairs/s per server: push |
|---|---|
| Before the runs | 2,000: 15 / 41; 3,000: 22 / 67; 4,400: 36 / 87 |
| After them | 2,535: 23 / 100; 3,120: 34 / 110 |

At equal p99, chainps carried 55 to 70% of the probe's rate by the first series, and about all of it by the second. The
network varies too much to confirm the goal of 80%.

**Projected, not measured:** the full rate with 8 KiB messages on 64 machines. A server used 0.4 core here, or 165 us per
pair. At that cost the full rate would take 1.5 cores before the larger messages are counted.

## 4 servers, 125 workers, the full message rate

small_messages.toml: 10,000 pairs/s per server, on servers with 8 cores. A server sends 47 MB/s, and the probe's 34 MB/s
at 9,375 pairs/s. **The goal of a quiet p99 within 50 ms was missed.** The probe's own p99 ranged from 18 to 93 ms.

| Power loss of one server | Steps | Quiet push | Before the fault | Longest call (ms) | Repair (s) | Violations |
|---|---|---|---|---|---|---|
| d1877fa | 100% | 37 / 287 | 53 / 329 | 1,351 | 12 | 0 |
| 96b46a5, other machines | 99.97% | 60 / 622 | 28 / 179 | 1,390 | 13 | 0 |

Runs of about 10 s without a fault did not find a better setting. One thread per server instead of four gave 54 / 215 and
1,200 / 1,800. With `coalesce = true`, one thread gave 10 / 145, and four threads fell 3 s behind.

**Mixed faults** were power loss, a destroyed machine, partitions of a server and of a manager, and 5 to 10 ms of delay
with 1% loss. The network cannot carry the full rate and a copy, so steps fall behind.

| Code | History check | bench-check | Steps | Longest call: history, bench (ms) | False evictions |
|---|---|---|---|---|---|
| d1877fa, 120 s | Passed, 7,517 pushes | Passed | 67% | 1,854, 3,934 | 2 |
| 96b46a5, 90 s | **Failed** `bounded_delay` in 2 of 8,168 calls; the other checks passed | Passed | 67% | 2,034, 3,445 | 1 |

**Open:** in both runs, a power loss during packet loss was followed 1.1 s later by the eviction of a healthy server for a
"broken" link. So a lost SYN was not the only cause. A new link needs several round trips for authentication and TLS, each
slowed by the overload, and its silence counts from when it was first needed. A longer timeout for a link that has never
opened is the next thing to try.

## Power loss of all machines

- **`durability = "disk"`.** All 17 machines, the workers' included, lost power under load. Every range had three members
  8 s after the restart. The history check passed: 490 acknowledged pushes were kept, and of 12 unacknowledged ones, 7 were
  applied whole and 5 not at all. The load had reached about 75% of the full rate. In an earlier attempt, which
  recorded no history, the replicas were identical after the restart.
- **A checkpoint** of 290 MB, on the servers' own disks, was confirmed under load just before all servers and managers lost
  power. The workers stayed up, to write their histories. After `gather` and `restore`, `bench-check --restored` counted no
  violation. Its verdict was still a failure, because it repeated the workers' errors of the outage; it now ignores those.
  An earlier checkpoint of 2.5 GB was restored in 48 s, but could not be checked without shard 0's history.
