# 64 servers and 2,000 workers, with paced links and shedding

**Question.** Do they complete 95% of 600,000 update messages a second, through a checkpoint and two crashes, with no call over 2 s?
One machine cannot answer it: it has neither the 250 GB for the replicas nor the cores, and no machines of uneven speed.

**No: 73% of the steps completed, or about 460,000 update messages a second, and 98 of 804,000 calls took over 2 s.**

## The table: 9a4b92ac

The workload, the machine sizes, the terms and the limits are those of [time-at-full-size.md](time-at-full-size.md): 80 GB, 256 rows in bfloat16 with `push_pull`, 4 spares, default timeouts. No machine was left out.
The run lasted 110 s. A checkpoint began at 20 s, and two neighbours lost power at 56 s. The build has [paced links](link-pacing.md), [shedding](load-shedding.md) and the new [eviction rules](eviction-rules.md),
but **not the later share of the interface for a sole member's copies.**

79 of the 80 shares of the rows were checked, 308.6 million rows, and all were right. The check of the last share, which also compares the replicas, did not end within its 100 s, nor within 55 s when it ran alone.
Its machine was one of the slowest, but the cause was not determined. So the replicas were not compared.

| Phase | Limit, s | 50% | 90% | Last | Servers to 90%, in % of 4 cores: computing / kernel / other / disk / stolen / idle | Why the last were last |
|---|---|---|---|---|---|---|
| Start | | 1.01 | 1.02 | 1.02 | 0 / 0 / 7 / 0 / 1 / 92 | No tail |
| Preload | 27 | 91.7 | 94.3 | 96.3 | 3 / 6 / 14 / 0 / 15 / 61 | All waited for the slowest server, with 67% stolen. Three slow servers were replaced meanwhile |
| Connect | 1 | 2.9 | 5.7 | 9.2 | 7 / 6 / 19 / 0 / 16 / 51 | Not determined |
| Checkpoint | 2.3 | 6.3 | 7.7 | 11.4; saved at 21.8 | 15 / 6 / 22 / 3 / 15 / 39 | Not determined. It never began again |
| Failover | 0.11 | 1.37 | 1.46 | 1.59 | 6 / 7 / 23 / 1 / 19 / 45 | The evictions took 0.3 s. All workers then waited alike, for a cause that was not determined |
| Repair (6 copies) | 18 | 69.5 | 70.9 | 71.6 | 5 / 5 / 20 / 0 / 14 / 56 | The joiners were two servers that had been replaced as slow, and one had 60 to 70% stolen. The first two copies took 42 and 56 s |

| Fused pull and push (limit: 6 ms) | Steps per second (10,000 due) | p50 | p99 | Longest | Over 2 s | Stolen from the typical; the worst server, % | Round trip to them, ms |
|---|---|---|---|---|---|---|---|
| Whole run | 7,310 | 246 | 876 | 7,110 | 98 | 13; 64 | 14; 53 |
| Before the checkpoint | 7,141 | 231 | 1,210 | 1,923 | 0 | 15; 62 | 13; 49 |
| Checkpoint | 7,980 | 210 | 643 | 4,866 | 29 | 12; 57 | 16; 47 |
| The 2 s after the crash | 4,424 | 352 | 1,284 | 1,538 | 0 | 15; 64 | |
| Repair | 6,966 | 268 | 633 | 7,110 | 31 | 12; 66 | 13; 56 |

Servers spent 7% of their cores computing, 30% sending, 0% on disk, 17% stolen and 45% idle; workers 8%, 35%, 0%, 16% and 41%. The best 4 s completed 10,004 steps a second.
**All 98 late calls came from three worker machines, with 38 to 58% stolen.** The longest call of the other 77 took 1.9 s.
Under load, one server was replaced as slow, and one live server was evicted for 189 ms of silence and was back after 0.35 s.

## Old and new on the same machines

Each row is one run, so none shows a gain. The two series had different machines. Their rows were not checked.

| Series | Code | Values, duration, events | Steps | p50 / p99, ms | Over 2 s | Stolen from the typical; the worst, % |
|---|---|---|---|---|---|---|
| The machines above | ad2e92b3 | 8 GB, 30 s, a checkpoint and two crashes | 33% | 496 / 2,208 | 1,411 | 5; 62 |
| | 9a4b92ac | The same | 35% | 408 / 3,974 | 2,171 | 4; 56 |
| Earlier, with unfinished builds | Shedding alone | 8 GB, 40 s, the same events | 56% | 281 / 1,415 | 188 | 7; 66 |
| | The probe, one round of 512-byte messages | 15 s | 74% | | | |
| | Pacing alone | 0.8 GB, 25 s, none | 55% | 282 / 1,431 | 187 | 9; 60 |
| | Shedding alone | The same | 76% | 222 / 894 | 0 | 11; 61 |

- The same build completed 73% and, eight minutes later, 35%. The hosts decide more than the code does.
- **Open:** in the short run of 9a4b92ac, every worker had a call of about 4 s, which began 1 to 5 s after the crashes. A slow server had been replaced 3 s before them, so its copies were running too. The cause was not determined.
- The probe's figure is too high, because 35 of its 80 machines started 5 s late. Its run on the final machines gave no output. There was no time for three alternations.

Two effects were visible despite the noise:

| Change | Packets a second at a server, at about 8,000 steps a second |
|---|---|
| Pacing | The typical server received 10,000 instead of 13,000, and the busiest 12,000 instead of 18,000 to 25,000 |
| Shedding | The two slowest servers advised 75 to 81% of their clients away. They received 7,600 and sent 3,700 to 4,100, against about 14,000 and 12,000 at quiet ones |

## What stands in the way

**The latency of stolen cores, not a saturated server.** A worker has one call pending, so it completes all steps only if its calls take under 200 ms, and they took 246. Every call passes every server, as head, middle or tail, which shedding does not change.
In a typical second, 9 of the 68 server machines had over 35% of their time stolen (7 to 13 in 80% of the seconds). In the earlier series, such machines still had one of their four cores idle, their busiest server thread ran 18 to 22% of the time and their tunnel 25 to 39%,
and their links lagged by up to 60 to 600 ms. Even the workers on quiet machines completed only 76%.

Four spares cannot replace nine machines, and the set changes within a minute. What would remove the limit is a second pending call per worker, which the bench does not have, an acknowledgement by two of three replicas, or hosts without other tenants. None was tried.
