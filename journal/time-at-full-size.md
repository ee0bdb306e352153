# Where the time goes at full size

## Questions that need many machines

1. What do the machines and their network carry, with full rows and with small ones? Eight servers at the full rate per server answer this.
2. Do 64 servers take 600,000 update messages a second from 2,000 worker processes, through a crash of two neighbours, and where does the time go?
3. Do 256 servers keep 10,000 sessions training through the loss of a zone, without false evictions? [No](many-stalled-sessions.md).

Later runs are in [full-size-with-shedding.md](full-size-with-shedding.md) and [zone-loss-with-a-reserve.md](zone-loss-with-a-reserve.md).

## Method

Every machine runs `benchmarks/sample_machine.py`, and `benchmarks/time_table.py` makes the tables from those samples, the servers' logs and
`chainps bench-spans`. The machines are virtual and share their hosts. **Stolen** time is that in which a core was ready and the host ran something else.
The network is a tunnel in user space with an idle round trip of 2 ms, whose CPU time counts as **other**. The **probe** only moves a step's
128 messages through chains of three, without rows, TLS, range groups or failure handling. Each row is one run. Latencies are p50 / p99 in ms.

## First table: fd38a19

64 servers and 4 spares with 4 cores (Zen 3), 2,000 worker processes on 80 machines with 2 cores, 80 GB, three replicas, TLS, a step every 200 ms for 140 s.
**The rows are full (64 values), but a step has 256 of them instead of 2,048, in bfloat16 and with `push_pull`,** because the network
[carries no more](#what-the-network-carries). That is still 628,000 update messages a second. A checkpoint began at 21 s, and two neighbours lost power at 67 s.

**The rate is missed: 45% of the steps completed, or 285,000 update messages a second.** All 312.5 million rows were right, and the replicas equal.
2,906 calls took over 2 s, which breaks a promise; 2,749 of them fell in the checkpoint.

| Phase | Limit, s | How it is counted | 50% | 90% | Last | Servers to 90%, in % of 4 cores: computing / kernel / other / disk / stolen / idle | Why the last were last |
|---|---|---|---|---|---|---|---|
| Start (68 servers) | | Not counted | 1.6 | 1.6 | 1.6 | 0 / 0 / 4 / 0 / 2 / 93 | No tail: all wait for the first map |
| Preload (80 machines) | 27 | 3.75 GB into each server at 140 MB/s, the probe's best | 83.6 | 86.3 | 87.4 | 5 / 6 / 14 / 0 / 12 / 62 | Waiting: each batch spans all ranges, so all move at the slowest server's pace. Five slow servers were replaced meanwhile |
| Connect (80 machines) | 1 | 2,000 handshakes per server at 2,000 a second | 3.2 | 6.0 | 8.3 | 7 / 6 / 18 / 0 / 14 / 55 | They had finished the preload last |
| Checkpoint (64 servers' rows) | 2.3 | 4.1 GB per server at 1.8 GB/s, a typical disk's peak | 18.1 | 21.1 | 25.6; saved at 32.1 | 13 / 5 / 19 / 4 / 12 / 47 | A fault: a live server was evicted at 14 s, during [the cut](#the-cut-of-a-checkpoint), so it began again. Then a machine with 60% stolen, and 6 s for the second cut |
| Failover (80 machines) | 0.11 | The shortest failure timeout and one call | 0.66 | 0.72 | 0.79 | 5 / 5 / 21 / 0 / 15 / 53 | The eviction took 0.15 s. The rest is a call's usual wait |
| Repair (6 copies) | 18 | Each sole member sends 2 x 1.25 GB at 140 MB/s | 21.4 | 30.0 | 34.9 | 5 / 5 / 22 / 0 / 16 / 52 | The last copy's source had 43% stolen |

| Fused pull and push, from its submission | Limit | Steps per second (10,000 due) | p50 | p99 | Longest | Stolen from the typical; the worst server, % | Round trip to them, ms |
|---|---|---|---|---|---|---|---|
| Whole run | 6 ms: six hops of 1 ms | 4,532 | 352 | 1,690 | 6,587 | 9; 64 | 11; 62 |
| Before any event | | 4,948 | 349 | 1,341 | 2,070 | 7; 67 | 10; 57 |
| Checkpoint | | 3,284 | 397 | 3,387 | 6,587 | 7; 64 | 12; 110 |
| The 2 s after the crash | | 5,662 | 319 | 660 | 807 | 8; 58 | 14; 40 |
| Repair | | 5,055 | 343 | 1,379 | 2,148 | 10; 64 | 12; 54 |

Over the whole run, servers spent 6% of their cores computing, 26% sending (5% in their own system calls, 21% in the tunnel and interrupts), 1% on disk, 15% stolen and 53% idle.
Workers spent 6%, 30%, 0%, 15% and 48%.

**They waited for the slowest machine.** Every step visits every server, and at any moment some server had about 64% of its time stolen. A typical server's busiest thread, the tunnel's,
was 39% busy at 45% of the rate, so it could carry 115%. A machine with 36% of that carries 41%, which is about what the cluster did. The probe, on the same machines just afterwards, carried 32%.
Which machine was slow changed within seconds to minutes, so leaving out the 12 worst of 80 in a test beforehand did not help.

### What the network carries

Runs of 9 to 12 s with small tables. With 8 servers (Zen 5), 250 workers and 64 ranges give each server the full rate.

| Rows per step x values | Calls | 8 servers: steps | Push | Pull | 64 servers: steps | Push | Pull |
|---|---|---|---|---|---|---|---|
| Probe, 8 KiB messages | | 59%, at 140 MB/s | | | 17%, at 31 MB/s | | |
| 2,048 x 64 (the brief) | Pull, push | 48% | 220 / 371 | 193 / 371 | 8% | 1,317 / 4,342 | 651 / 2,131 |
| 2,048 x 64, bfloat16 | Fused | 100% | 39 / 324 | | 22% | 924 / 1,766 | |
| Probe, 1 KiB (8 servers) or 2 KiB | | 100% | 22 / 142 | | 42% | | |
| 2,048 x 8 (8 servers) or 512 x 64 | Pull, push | 100% | 19 / 42 | 18 / 42 | 11% | 702 / 4,045 | 691 / 4,195 |
| 512 x 64, bfloat16 | Fused | | | | 65% | 265 / 897 | |

The brief's rows need 246 MB/s each way per server, so no program can run them here. In the three runs of 64 servers before the last, slow servers were being replaced.

At a third of the rate (a step every 600 ms, 256 rows, 64 servers), neither skew nor alignment mattered beside the stolen time:

| Traffic | Steps | Fused call |
|---|---|---|
| Zipf 1.05, spread over the interval | 95.5% | 225 / 1,306 |
| All workers due at once | 100% | 335 / 972 |
| Zipf 1.6 | 96% | 228 / 1,377 |

## Second table: 39bd2f3 with the changes for [many stalled sessions](many-stalled-sessions.md)

The same workload, machine sizes and counting of limits, on other machines (Zen 5, none left out). The binary had the test hooks compiled in, and lacks the later merges of ranges and rolling upgrades.
The checkpoint began at 20 s, and two neighbours lost power at 65 s.

**The rate is missed again: 62% of the steps completed, or 389,000 update messages a second.** The probe carried 50% with such messages, and 17% with 8 KiB. All rows were right, and the replicas equal.
For the 24 s before the crash, once the slowest server had been replaced, the cluster completed 9,400 steps a second, or 590,000 update messages. These hosts were quieter, so the gain in rate is not the code's.

| Phase | Limit, s | 50% | 90% | Last | Servers to 90%: computing / kernel / other / disk / stolen / idle | Why the last were last |
|---|---|---|---|---|---|---|
| Start | | 1.05 | 1.06 | 1.08 | 0 / 1 / 15 / 0 / 1 / 82 | No tail |
| Preload | 27 | 68.9 | 69.3 | 69.7 | 4 / 7 / 17 / 0 / 6 / 66 | All waited for the slowest server, with 51% stolen |
| Connect | 1 | 2.5 | 4.3 | 4.8 | 7 / 6 / 22 / 0 / 8 / 57 | Not determined |
| Checkpoint | 2.3 | 10.2 | 11.7 | 15.7; saved at 18.2 | 11 / 5 / 21 / 5 / 6 / 52 | Slower machines, with 29 to 45% stolen. Most had finished after 3 s, but all wrote their rows again once a slow server was replaced at 7.5 s |
| Failover | 0.11 | 0.59 | 0.64 | 0.70 | 6 / 4 / 27 / 0 / 6 / 57 | The two evictions took 0.13 and 0.26 s. The rest is a call's usual wait |
| Repair (6 copies) | 18 | 32 | 102 | 111 | 4 / 3 / 20 / 0 / 6 / 66 | More work on a slow path: see [below](#a-saturated-sole-member-starves-its-copies). The other four took 18 to 32 s |

| Fused pull and push (limit: 6 ms) | Steps per second (10,000 due) | p50 | p99 | Longest | Over 2 s | Stolen from the typical; the worst server, % | Round trip to them, ms |
|---|---|---|---|---|---|---|---|
| Whole run | 6,188 | 268 | 1,003 | 4,055 | 1,994 | 3; 53 | 10; 47 |
| Before the checkpoint | 3,475 | 510 | 3,358 | 4,055 | 1,994 | 2; 59 | 11; 63 |
| Checkpoint | 4,406 | 409 | 1,156 | 1,628 | **0** | 2; 56 | 10; 52 |
| The 2 s after the crash | 8,056 | 247 | 581 | 730 | 0 | 2; 55 | |
| Repair | 6,308 | 287 | 696 | 1,526 | 0 | 4; 52 | 10; 45 |

Servers spent 6% computing, 28% sending, 0% on disk, 7% stolen and 58% idle; workers 6%, 31%, 0%, 4% and 59%. A server's own processes used 0.42 core, or 69 us per pair.

The cut no longer stalls training. All late calls began in the first 8 s, while one server had 55% of its time stolen. The managers evicted its healthy neighbour first, then readmitted both within about 1 s,
and replaced the slow one only at 28 s.

## What stands in the way

No phase but the first repair is within twice its limit, and a call takes 45 times its 6 ms. Faster computing would not help: it is 6% of the servers' time. A step needs every server, so the cluster runs
at the pace of its worst machine, whose round trip is five times the typical one's and which changes within a minute. Not tried: letting clients choose another gateway than a slow server, which would take most of its packets,
and hosts without other tenants. The brief's rows also need 246 MB/s per server, and the probe moved 30.

## Hard cases

### The cut of a checkpoint

For the 6 s of the cut, steps fell to 260 a second, and the typical server received 29,000 packets a second instead of 10,000, nearly without payload. In the first attempt's cut, a live server with 60% stolen was evicted.
While a barrier waits, each head probed every worker that had a staged fragment and had been silent for 100 ms, to find the paused ones. Once calls take longer than that, this is every worker at every server,
and each probe costs three messages. That lengthens the calls for which the barrier waits. Any `sync()` does the same.
A thread now sends at most 32 probes per 100 ms, to the longest silences first. The price: it finds 320 paused workers a second, not all at once.

### Slow machines use up the spares

In the first 160 s, seven servers were replaced as slow, each by a copy of up to 3.8 GB, and each then stayed out for 30 s or more. The rate did not rise, because another machine was always as slow.
When the two neighbours crashed, no spare was left, while four live servers were kept out. The managers then split ranges to balance 62 servers.
Live servers were also evicted seven times for 124 to 229 ms of silence or a slow link, and were back within about 1 s.

### A saturated sole member starves its copies

**Open.** In the second run, training alone kept the tunnel of one sole member 80% busy, with round trips of 40 to 50 ms. Its copies yielded, so the machine sent 24 to 28 MB/s, against 106 for the other sole member.
Its range had one member for 110 s, and the copies ended only after the load. A copy takes its largest window only while the server's own thread is saturated, and this one's was not.

## Projection to 4 TB

Nothing here was run. It assumes 4 TB of values and optimizer state, one range per server, and 4,000 workers that pull and push 2,000 rows of 64 values five times a second: 20,000 pairs a second at every server.

| Per server | 32 servers | 256 servers | Basis |
|---|---|---|---|
| Memory, GB; after the loss of one of three zones | 416; 625 | 52; 78 | Three replicas, times the 1.11 measured on one machine |
| Network each way, Gbit/s | 7.9 | 1.0 | 10.5 GB/s of rows and ids, which cross three links |
| Cores, without the network's | 3 | 1.4 to 2 | The 69 to 99 us per pair above for 8 rows; a guess of 150 us for 62 |
| Repair of one server (375 and 47 GB) at 1.2 GB/s | 5 min | 40 s | The rate on one machine; it needs a link with 10 Gbit/s to spare |
| The same at 110 MB/s | 57 min | 7 min | What a replacement received above |
