# Runs on separate machines

Loopback has no delay, loss or uneven machines, and one machine cannot hold 64 busy servers. These runs look for what it hides.

The machines are virtual, on shared hosts, and each lost a varying share of its CPU time to other tenants, up to 60%. Their
network is a user-space tunnel with a round trip of 2 to 3 ms, which costs more CPU than the servers and saturates first.
So the yardstick is a **probe** that only moves a step's messages through chains of three: no rows, TLS or failure handling.
chainps ran with its defaults, TLS included, and `coalesce = false`. Latencies are p50 / p99 in ms. *Quiet* excludes the
2 s after a fault and the copies. The *longest call* counts from submission; all other push latencies from the due time.
Each row is one run.

## What the runs found

| Finding | Change |
|---|---|
| Filling 80 GB evicted three healthy servers as "persistently slow", in both of two runs. Under overload all requests queue at the slowest link, so each eviction only moved the queue. | A link that carries at least 4 MiB/s, and half of what it carried before it lagged, is saturated, not faulty. The price: a server that is slow from its start stays while it carries that much. |
| With 1% packet loss, a chain link was silent for 1 s after a failover, and a healthy server was evicted. Linux repeats a lost SYN after 1 s. | An unanswered SYN is repeated on a new socket after 200 ms. That did not suffice; see [packet-loss.md](packet-loss.md). |
| After a partition healed, one manager readmitted a server, and 68 ms later one that had not yet heard it evicted it again. | Silence counts from the readmission. |
| By reading: after a failover every worker opened a TLS connection to the same new head, and one to a manager just when that had to evict. | Workers [share an open connection](failover-latency.md) and spread new ones over 100 ms per server of the cluster. The more servers they reach, the less often they ask a manager. |
| Shard 0 of the bench failed before writing its history if the cluster was lost. | Fixed. |
| By reading: every shard of the bench fetched the status 50 times a second. | Only shard 0 does. |

Not changed:

- **Connecting.** 2,000 workers open 128,000 TLS connections in one burst and repeat about 100 requests each. No server was evicted for it.
- **Heartbeats.** With 70 servers of two threads, a manager uses 0.1 core.
- **Checkpoints.** An idle cluster wrote three copies of 83.5 GB in 5.5 s. None fell under load at that size.

## What limits the network

UDP echoes between otherwise idle machines show two limits:

- **Packets per machine.** One thread carries a machine's tunnel, and saturates at 135,000 small packets a second each way.
  Under small_messages.toml it is 65 to 90% busy.
- **Bytes per pair of machines.** One path carried from 34 to over 128 MB/s, while a machine sent 160 MB/s over three. Under
  load, one path carried only 22 MB/s, with a round trip of 57 ms.

At 10,000 pairs/s a server sent 33 MB/s to its one successor. The probe sends 21, because it has almost no ids or headers.
Of 47,000 packets a second that a saturated server received, 20,000 were requests, 20,000 pure TCP acknowledgements from
workers, 7,000 from chain links and 240 from managers.

So every second chain of a server now runs in reverse, which halves the bytes per path with the same members. Workers also
delay the acknowledgement of a push's reply until their pull, which removes half of the pure acknowledgements. Push
latency at one worker machine, in alternating runs of 10 s without faults:

| | Round 1 | Round 2 | Round 3 | Round 4 |
|---|---|---|---|---|
| Neither | 27 / 119 | 399 / 718 | 31 / 74 | 1,031 / 1,991 |
| Reversed chains | | 720 / 1,256 | 34 / 176 | 40 / 159 |
| Delayed acknowledgements | | 679 / 1,124 | 23 / 148 | 25 / 166 |
| Both (kept) | 16 / 31 | 36 / 94 | 25 / 57 | 44 / 240 |
| Probe | 10 / 18 | 16 / 34 | 14 / 66 | 11 / 25 |

The noise hides each change's own gain; only the combination never fell behind. On other machines, one slow path made the
probe fall behind (1,860 / 2,721) shortly after chainps had measured 35 / 114.

Not kept, by the saturated throughput as a share of the full rate, in three alternating rounds:

| Change | Throughput |
|---|---|
| None | 132%, 127%, 134% |
| At most one write per chain link and millisecond | 121%, 105%, 109% |
| Two server threads instead of four | 123%, 110%, 141% |
| Both | 117%, 121%, 150% |
| Polling every 1 ms | 121%, 131%, 168% |

## 64 servers, 2,000 worker processes, 80 GB

full_size.toml with 256 rows per step (1 KiB messages). Servers and 39 or 40 worker machines had 4 cores each. They were
those of up to 122 machines that lost the least CPU time in a test just before. Every run completed all its steps and ended
with three members everywhere. All but the fourth, which lasted 110 s instead of 180, checked the 312.5 million rows and
found no violation. A repair copies 3.8 GiB per server.

| Code | Pairs/s per server | Destroyed: one, then two of a chain | Quiet push | Longest call (ms) | Repair (s) | False evictions |
|---|---|---|---|---|---|---|
| Before the saturation rule | 2,450 | Only one | 24 / 76 | 1,167 | 40 | 3, while filling |
| The same | 2,450 | 1.3 s apart | 30 / 78 | 848; 1,925 | 21; 73 | 3, while filling |
| With it; fixed copy window | 2,450 | Requested at once | 26 / 86 | 1,549; **3,057** | 31; 37 | 0 |
| Without the connection storms | 3,270 | Requested at once | 46 / 364 | 1,318; 1,612 | 61; 61 | 0 |
| bb8fa41 | 3,270 | Requested at once | 33 / 129 | 1,144; 1,603 | 65; 56 | 0 |

In the last two runs the machines died 0.6 s apart, and a call waited for both evictions. Pushes during the copies took
99 / 1,620 and 80 / 402.

The probe ran for about 10 s at a time, on 60 of the servers and with at most 880 workers. Its figures are the median
over the worker machines.

| Probe | Pairs/s per server: push |
|---|---|
| Before the first three runs | 2,000: 15 / 41; 3,000: 22 / 67; 4,400: 36 / 87 |
| After them | 2,535: 23 / 100; 3,120: 34 / 110 |
| After the fourth | 3,300: 34 / 103; 3,930: 169 / 691 |
| Before the fifth | 3,300: 21 / 159; 3,970: 30 / 192 |
| After it | 3,300: 28 / 90; 3,960: 47 / 215 |

On bb8fa41, the quiet p99 of chainps lies between the probe's two at the same rate, and below both at a rate of which it
carries 82%. That meets the goal of 80% at equal p99, in one run on a noisy network. The fourth run is inconclusive, and
the first three carried 55 to 70% by one series of the probe and about 100% by the other.

**Projected, not measured:** the full rate with 8 KiB messages on 64 machines. A server used 0.38 core here, or 115 us per
pair. At that cost the full rate would take 1.1 cores before the larger messages are counted.

## 4 servers, 125 workers, the full message rate

small_messages.toml: 10,000 pairs/s per server, on servers with 8 cores. For bb8fa41 the workers had 8 to 10 machines, most
with 4 cores, and the servers were chosen from 12 machines by their speed and lost CPU time. **The goal of a quiet p99
within 50 ms was missed.** The probe missed it too, just before each of those three runs.

| Power loss of one server | Steps | Quiet push | Before the fault | During the copy | Probe | Longest call (ms) | Repair (s) |
|---|---|---|---|---|---|---|---|
| d1877fa | 100% | 37 / 287 | 53 / 329 | | p99 21 to 90 | 1,351 | 12 |
| 96b46a5 | 99.97% | 60 / 622 | 28 / 179 | | p99 18 to 78 | 1,390 | 13 |
| bb8fa41 | **92%** | 4,046 / 6,659 | 3,576 / 5,109 | 5,665 / 7,073 | 11 / 139 | 725 | 15 |
| bb8fa41 | 100% | 24 / 1,182 | 20 / 165 | 1,828 / 3,266 | 11 / 302 | 1,054 | 16 |
| bb8fa41 | 100% | 28 / 126 | 25 / 112 | 1,341 / 2,626 | 10 / 359 | 894 | 19 |

No run had a violation. While the first run of bb8fa41 filled its tables, a live server was evicted for a broken link, and
a slower spare replaced it. Only the link's two machines counted TCP timeouts then, so the path between them probably
did stall for a second.

**Open:** the network has about 30% of spare capacity, and a copy takes more. Steps then fall up to 3 s behind, and catch
up only as the copy ends. A window that shrinks under queueing delay [starved the repair](failover-latency.md), so the
repair keeps its priority.

**Mixed faults** were power loss, a destroyed machine, partitions of a server and of a manager, and 5 to 10 ms of delay
with 1% loss. On bb8fa41 the delay and loss applied to every machine for 116 s, and a manager also lost power.
[packet-loss.md](packet-loss.md) has the changes and the runs in between.

| Code | History check | bench-check | Steps | Longest call: history, bench (ms) | False evictions |
|---|---|---|---|---|---|
| d1877fa, 120 s | Passed, 7,517 pushes | Passed | 67% | 1,854, 3,934 | 2 |
| 96b46a5, 90 s | **Failed** `bounded_delay` in 2 of 8,168 calls; the other checks passed | Passed | 67% | 2,034, 3,445 | 1 |
| bb8fa41, 120 s | Passed, 11,533 pushes | Passed | 58% | 1,336, 1,326 | 0 |

## Power loss of all machines

Both ran on bb8fa41, at the full message rate of small_messages.toml with a tenth of its rows. Both had also lost nothing
on earlier code.

- **`durability = "disk"`.** All 17 machines, the workers' included, lost power under load. Every range had three identical
  replicas 6 s after the restart. The history check passed: 2,860 acknowledged pushes were kept, and of 15 unacknowledged
  ones, 4 were applied whole and 11 not at all.
- **A checkpoint** of 255 MB, on the servers' own disks, was confirmed under load just before all servers and managers lost
  power. The workers stayed up, to write their histories. After `gather` and `restore`, `bench-check --restored` found its
  7,074 pushes applied exactly once.
