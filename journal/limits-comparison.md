# 0.4.0 and 2fcec7ec at the limits

`benchmarks/limits.py --capacity 11971 --capacity-interval-ms 139.446`, three alternating runs on an otherwise idle virtual machine with 32 AMD EPYC cores. Both capacities were measured there with 0.4.0.
The host withheld 34, 14 and 48 CPU seconds from the runs of 0.4.0, and 6, 14 and 8 from the others, out of about 1,800, which favours the new code a little. No update was lost, repeated or misread.

| Case | Figure | 0.4.0 | 2fcec7ec | Aim |
|---|---|---|---|---|
| Half a core, load 0.75 | Steps, % | 93.4, 86.4, 85.7 | 100, 100, 100 | Met |
| | Push p99, ms | 1,877, 3,113, 3,391 | 35, 75, 37 | 30: missed |
| Half a core, closed loop | Steps in 12 s | 113,696, 112,283, 93,531 | 143,295, 137,165, 136,116 | 1.4 times: missed, with 1.22 |
| 12,000 packets/s | Push p99, ms | 105, 108, 103 | 6.8, 6.5, 6.6 | 20: met |
| The same, seed 3 | Push p99, ms; evictions | 2,734, 2,715, 3,836; 2 each | 6.6, 7.6, 6.7; none | Met |
| 8,000 packets/s | Push p99, ms; evictions | 2,875, 2,510, 2,610; 3 each | **5,826, 5,701, 5,816**; 1 each | 250 and none: missed, and worse |
| | Push p50, ms | 156, 108, 96 | 27, 53, 54 | |
| | Steps, % | 100, 99.4, 100 | 97.1, 97.6, 95.1 | |
| | Calls over 2 s; pending 5 s after the run | 2,685, 1,809, 2,728; none | 2,523, 2,594, 1,974; 3, 1, 0 | |
| Two crashes at 80% | Until p99 is within 50 ms, s | 6.2, 3.9, 4.2 | **8.1, over 10, 9.6** | 2: missed, and worse |
| | Longest call, ms | 1,075, 1,051, 971 | 1,542, 1,560, 1,707 | |
| | Repair, s | 1.9, 1.8, 1.8 | 2.0, 2.2, 2.3 | |
| Closed loop, nobody slow | Steps in 8 s | 104,215, 101,055, 106,284 | 110,344, 95,557, 99,891 | 5%: the median is 4% lower |
| A crash, 250 workers | Longest call, ms | 42, 46, 44 | 39, 107, 44 | The median is equal |
| A server is cut off | Longest call, ms | 181, 194, 187 | 184, 168, 169 | Met |
| Both faults | Push p50; p99, ms | 3.3, 3.5, 3.5; 84, 111, 107 | 3.9, 4.0, 4.1; 97, 80, 81 | |
| | Repairs, s | 0.20, 0.29, 0.30; 0.54, 0.64, 0.44 | 0.28, 0.26, 0.24; 0.51, 0.54, 0.50 | |
| 1% loss, 1,000 workers | Push p99, ms | 87, 84, 82 | 68, 70, 73 | Met |
| | Push p50, ms | 2.2, 1.9, 2.1 | 4.3, 4.4, 4.4 | The cost of [pacing](link-pacing.md) |
| One worker | Pull p50, us | 359, 331, 367 | 372, 325, 315 | Met |
| 48 workers, closed loop | Steps in 3 s | 35,674, 39,407, 33,164 | 35,324, 40,887, 40,022 | Met |

## Two crashes again, with d7e3d091

That commit adds the sole member's [share for its copies](copy-rate.md). The machine was another one, on which 0.4.0's capacity was a step every 165 ms, and the host withheld under 1 CPU second per run.
Temporary switches turned single changes off. No run had a violation.

| | Until p99 is within 50 ms, s | Longest call, ms |
|---|---|---|
| 0.4.0 | 4.9, 3.4, 4.2 | 1,735, 1,093, 1,112 |
| d7e3d091 | 4.8, 5.2, 4.4 | 1,297, 1,144, 1,279 |
| The pace ignores the path's queue | 5.6, 5.9, 6.2 | 1,266, 1,565, 1,121 |
| No pacing | 5.9, 4.3, 3.8 | 1,503, 1,094, 1,109 |
| No shedding | 5.2, 4.8, 4.2 | 1,157, 1,197, 1,259 |
| Neither | 5.2, 4.3, 4.4 | 1,376, 953, 1,235 |

The median is 14% above that of 0.4.0, not twice as high. Turning off pacing or shedding changes it by less than the runs vary. The commit, the machine and the load all differ from the first table, so
this does not show that the doubling is gone, and its cause is unknown.

The longer calls at 8,000 packets a second were not examined either. The one eviction instead of three suggests that the managers now wait longer for a server that sheds, although only its eviction ends
[the collapse](link-pacing.md#8000-packets-a-second-missed). That case was not repeated after 2fcec7ec.

## Repairs over limited links, with 640ddf3d

`limited_copy.py --scale 4 --failures 2`, three alternating runs. No run had a violation, and all steps completed.

| | 0.4.0 | 640ddf3d |
|---|---|---|
| Push p99, ms | 36, 35, 35 | **70, 230, 1,656** |
| Longest push, ms | 80, 78, 107 | 162, 399, 2,293 |
| Repair, s | 11.1, 11.1, 11.1 | 11.9, 12.0, 15.3 |
| CPU seconds that the host withheld, with the case below | 0.5, 0.8, 43 | 0.7, 253, 64 |

**This was a regression.** The host disturbed the last two runs of the new code, but the undisturbed one has twice the p99, and 0.4.0 kept its p99 under a similar disturbance.
The likely cause is the [share for a sole member's copies](copy-rate.md), whose earlier forms did the same. [Later runs](copy-rate.md#one-share-for-all-repairs) confirmed that, and a new rule removed most of it.

Each run then started `crash_near_capacity.py`, which searched each build's own capacity. Three of the six were cut off after 100 s. In the others, p99 was within 50 ms again after 6.3 and 3.7 s with 0.4.0, and after 5.8 s with 640ddf3d.
