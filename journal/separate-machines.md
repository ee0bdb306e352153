# Runs on separate machines

Loopback has no delay, loss or uneven machines, and one machine cannot hold 64 busy servers. These runs look for what it hides.

The machines are virtual, on shared hosts, and each lost a varying share of its CPU time to other tenants, up to 60%. Their
network is a user-space tunnel with a round trip of 2 to 3 ms, which costs more CPU than the servers and saturates first.
So the yardstick is a **probe** that only moves a step's messages through chains of three: no rows, TLS or failure handling.
chainps ran with its defaults, TLS included, and `coalesce = false`. Latencies are p50 / p99 in ms. *Quiet* excludes the
2 s after a fault and the copies. *Calls* count from submission; all other push latencies from the due time.
Each row is one run.

## Three overloads that sustained themselves

Range groups, member probes and the short failure timeout were developed on one machine. Their first runs with 64 servers
and 2,000 workers failed three times, each time because some work grows with workers times servers. A worker has 128
connections, one per server thread, while a call uses only 22.

| Symptom | Cause | Change | Afterwards |
|---|---|---|---|
| On 4d97cfa the workers never started, in both of two attempts. Each gave up after 60 s. | 256,000 handshakes at once raised the round trip to 1 s. Repeated SYNs, handshake timeouts and the replacement of stalled connections then kept it there. | A worker runs eight handshakes at a time, in random order (`HandshakeWindow`). | Training began 15 s after the cluster had formed, a fill of 0.8 GB included. |
| After a failover, 132 calls took over 2 s, and one 14 s. Worker machines retransmitted 20,000 packets a second. | All workers resume at once, so every request is overdue. Each worker probed all 128 peers, and left its groups when the answers were late. | About ten probes may be pending, and their timeout grows with the latency. | No lasting overload. With the next change too, a worker machine retransmitted at most 530 packets a second. |
| 160 ms after one real eviction, eight healthy servers were evicted for 96 to 134 ms of silence. 1,298 calls took over 2 s. | Each slow call subscribed to the next map at another thread, and subscriptions never expired. By its packet counts, each server then sent about 50 MB at once. | A subscription yields the map for 100 ms, then a notice until 500 ms, then nothing (`MapSubscriptions`). | No such eviction, and no call over 2 s, under the same overload. |

The first two were reproduced with one worker machine. 180 workers on 3 cores, which need 23,000 connections:

| | Time to the first steps | Sockets opened |
|---|---|---|
| Unlimited handshakes | Not within 30 s | 247,000 |
| Eight at a time, two runs | 27 s, 24 s | 31,000, 30,000 |

90 workers on 2 cores, with 56 servers of which one is paused for good:

| | Push p50 is normal again after | Peak retransmissions a second |
|---|---|---|
| Unlimited probes, three runs | 9 s; twice not before the run ended, 13 and 17 s later | 15,000 to 24,500 |
| Only exponential backoff of TCP's retransmissions on workers' connections | Not within the remaining 15 s | 10,400 |
| Only the limit on probes (kept) | 3 s | 5,000 |
| Both | 4 s | 4,500 |
| Both, and a minimum retransmission timeout of 200 ms instead of 40 | 3 s | 2,700 |

The retransmissions were the first suspect, and a wrong guess: they follow the overload, and do not cause it.

**Open.** Three of the eight wrongly evicted servers did not get their tokens back, because spares that the first returns had
freed were given them. Their ranges were copied whole.

## 64 servers, 2,000 worker processes, 80 GB

full_size.toml with 256 rows per step (1 KiB messages), on servers with 4 cores. The workers had 32 machines with 3 cores,
or 48 to 64 with 2. *Selected* machines are the 80% that lost the least CPU time in a test just before. A repair copies
3.8 GB per server at full size. The faults are one destroyed machine, and later two neighbours at once.

| Code | Values | Pairs/s per server due | Faults | Steps | Push call | Longest call (ms) | Repair (s) | Evictions of live servers |
|---|---|---|---|---|---|---|---|---|
| 79c9624 with the handshake limit | 0.8 GB | 6,540 | None, 12 s | 89% | 156 / 390 | 493 | | 0 |
| The same | 80 GB | 4,360 | Both, and a checkpoint | 98.7% | 118 / 484 | **14,100** | 35; 83 | 0 |
| ba91448, with the probe limit | 20 GB | 6,540 | Both | 59% | 222 / 632 | **2,324** | Overlapping | **8** for silence |
| 2f66dbe, with expiring subscriptions; selected | 20 GB | 6,540 | Both | 65% at one machine | Not merged | Below 2,000 | 10; 14 | 2 as slow |
| 18f82de; selected | 0.08 GB | 3,270 | None, 20 s | 100% | 25 / 80 | 106 | | 0 |
| The same | 0.08 GB | 6,540 | None, 25 s | **75%** | 180 / 527 | 652 | | 0 |
| The same | 80 GB | 4,360 | See below | 100% | 192 / 544 | 855 | 57; 108 | **1** as slow |

No check found a wrong row. The last run checked all 312.5 million rows and compared the replicas. The second checked 30 of 32
shares and compared no replicas, and the fourth checked only its reads. Every run ended with three members everywhere.

**The aim of 6,540 pairs/s is missed.** The slowest machine or tunnel sets the rate, at about 4,900 on 18f82de, while a server uses
0.4 core and the rest of its machine, mostly the tunnel, over 1. At 3,270 the push p99 of 80 ms was below the probe's 132 ms on the same machines (p50: 27). At
4,360, steps fell up to 21 s behind, and caught up in the last minute. Both slow servers of 2f66dbe
had round trips of 16 to 50 ms, and each eviction doubled the cluster's throughput.

In the last run a checkpoint wrote three copies of 86 GB in 12 s under load.

- **Open:** 5 s into it, one server was evicted because it waited for a CPU 51% of the time, and its ranges were copied. The
  checkpoint's own threads are the likely cause, so that copy was probably needless.
- That server was one of the two neighbours, so their destruction hit only one member. Two members of a chain were last lost at this
  size on 2f66dbe.

**Projected, not measured:** the full rate with 8 KiB messages on 64 machines. At 4,360 pairs/s a server used 0.43 core, or 100 us
per pair. At that cost the full rate would take 0.9 core before the larger messages are counted.

## 4 servers, 125 workers, the full message rate

small_messages.toml on servers with 6 cores, with a power loss of one server. The machines were not selected, and in the last
three runs the servers lost 0.2 to 0.5 core each. The probe ran just before. No run had a violation.

| Code | Steps | Push | During the copy | Probe | Longest call (ms) | Repair (s) |
|---|---|---|---|---|---|---|
| 4d97cfa | **94.6%** | 137 / 2,487 | 329 / 2,261 | 7 / 21 | 396 | 24 |
| 885b1fd | 96.8% | 926 / 2,605 | 938 / 2,608 | 16 / 243 | 512 | 53 |
| 885b1fd | 98.4% | 151 / 1,336 | 367 / 1,485 | 136 / 298 | 314 | 48 |
| 885b1fd | 100% | 39 / 225 | 42 / 217 | 18 / 387 | 329 | 45 |

The network has little spare capacity at this rate, so steps still fall behind during a copy. **While the first run of 885b1fd filled
its tables, a server was replaced for 0.9% packet loss that nobody had injected.** That copy overlapped the whole run.

On 4d97cfa, groups cut a server's packets to and from workers from 60,000 to 20,000 a second. Their relays raised its
output to other servers from 33 to 50 MB/s, which led to [relaying each body only once](relay-cache.md).

## Power losses, a pause and slow servers

small_messages.toml with 62 workers, which is half the message rate, on 4 servers and 2 spares with 4 cores. The versions
alternated on the same machines, three times each. No run had a violation, and all steps completed, except 96% in one run of 43b1c96.

| Fault | Measure | 43b1c96 | 972100d |
|---|---|---|---|
| Two neighbours lose power | Steps fall behind by up to (s) | 2.2, 3.4, 2.2 | 0.5, 0.3, 0.3 |
| | Push during the copy | 986 / 1,987; 1,935 / 3,301; 378 / 1,947 | 51 / 292; 40 / 90; 24 / 50 |
| | Repair (s) | 34, 32, 47 | 53, 39, 63 |
| A server pauses for 1 s | Rows copied | All | None |
| | Until three members (s) | 19, 18, 6 | 1.9, 1.4, 1.9 |
| | Longest push (ms) | 871, 714, 616 | 452, 642, 233 |
| A server gets 60 ms of delay | Evicted after (s) | Never | 2.1, 2.2, 2.1 |
| | Push p50 from 4 s later | 69 to 74 | 14 to 34 |
| | Steps fall behind by up to (s) | 0.1 to 0.2 | 1.2 to 1.3 |
| A server loses 1% of its packets | Evicted after (s) | Never | 3.4, **32**, 3.6 |
| | Median over 100 ms periods of the push p99, after any eviction | 102 to 119 | 19 to 47 |

- A gentler copy is a longer one. All repairs of 972100d and the last of 43b1c96 outlasted the load, by 6 to 29 s.
- A group crosses the delayed server more often than a direct request, so until its eviction a call takes 250 to 350 ms instead of 73.
- The 32 s waited for a repair: another server had just been replaced because its machine lost half its CPU time.
- The fills saturate the network, and evicted a live server for 100 to 152 ms of silence five times in twelve runs. All caught up.
  One of these evictions had doubled the timeout for the pause that took 642 ms.

## History check

16 recording workers and 40 of the bench ran for 120 s against 5 servers and a spare. The 13 faults were pauses of one and two
servers, power losses of one, two and a manager, partitions of one and two servers, of a server with a manager, of one direction and
of one link, 3% packet loss, and killed workers.

| Code | Durability | History check | bench-check and verify | Steps | Longest call (s) | False evictions |
|---|---|---|---|---|---|---|
| 1471e87 | disk | Passed, 21,544 pushes | Passed | 100% | 1.22 | 0 |
| 18f82de | memory | Passed, 35,061 pushes | Passed | 100% | 1.16 | 0 |

## Before range groups

These runs led to release 43b1c96, which had a fixed failure timeout of 500 ms.

### What the runs found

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

### What limits the network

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

### 64 servers, 2,000 worker processes, 80 GB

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

### 4 servers, 125 workers, the full message rate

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

### Power loss of all machines

Both ran on bb8fa41, at the full message rate of small_messages.toml with a tenth of its rows. Both had also lost nothing
on earlier code.

- **`durability = "disk"`.** All 17 machines, the workers' included, lost power under load. Every range had three identical
  replicas 6 s after the restart. The history check passed: 2,860 acknowledged pushes were kept, and of 15 unacknowledged
  ones, 4 were applied whole and 11 not at all.
- **A checkpoint** of 255 MB, on the servers' own disks, was confirmed under load just before all servers and managers lost
  power. The workers stayed up, to write their histories. After `gather` and `restore`, `bench-check --restored` found its
  7,074 pushes applied exactly once.
