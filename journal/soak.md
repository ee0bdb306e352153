# Thirty minutes of random faults

    chainps bench workloads/standard.toml --set duration_s=1800 --set random_fault_interval_s=10 --set 'faults=[]'

Two complete runs on a 32-core machine, with the same 242 faults and default timeouts. The first ran at real-time priority
while the machine was compiling (load average 70 to 195). The second had the machine to itself, and added
`--set server_threads=4`: that is a server's default on its own machine, but this local cluster would get two.

| Measure | Target | a39cd11 | bb8fa41 |
|---|---|---|---|
| Violations in 2.25 million pushes | 0 | 0 | 0 |
| Evictions without an injected fault | 0 | 0 of 183 | 0 of 183 |
| Due steps completed | 95% | All but 9 | All but 9 |
| Longest call of a live worker | 2 s | **2.34 s** | 1.95 s; the next longest fault, 1.04 s |
| Push p99 outside the 2 s after each fault | 50 ms | **1,380 ms** | **120 ms** (p50 2.8 ms) |
| Server memory, median of each 5 minutes, GB | flat | 29.5, 28.8, 32.0, 34.8, 32.5, 30.4 | 28.8, 28.2, 28.7, 29.3, 29.1, 29.7 |

Pushes are timed from when they were due, so the misses are a backlog. [failover-latency.md](failover-latency.md) has the
changes between the runs, and a run of 200 s in which two threads per server gave a quiet p99 of 531 ms.

In the second run, the median push outside faults exceeded 50 ms for 0.6 s of the first 1,500 s, and for 19.5 s of the last
300 s. From about 1,450 s, latency between faults rose gradually from 2.5 to 25 ms, and then fell to 5 ms. The cause was not
isolated. The map ended balanced, and the virtual machine's speed varied by 40% in the next minutes, also for ps-lite, which
suggests other tenants of the host. A slow degradation of the cluster has not been ruled out.

An attempt before the first run confined the cluster and its workers to 16 cores. It fell 6 s behind within 100 s and was
stopped.

## With TLS, range groups and default threads

One run of 18f82de with the same 242 faults had no violation and no eviction without a fault, and completed all but 9 steps. Push p99
outside the 2 s after each fault was 41 ms (p50 4.1, p99.9 710), and the longest call 1.18 s. Builds and simulations shared the machine
during parts of it. The tail is probably the backlog after double faults, when sole members saturate their two threads.

## An hour with churning ids

    ./dev run python benchmarks/soak.py OUTPUT_DIRECTORY

One run of a4a3855 with TLS on four cores of a busy 32-core machine: five servers, a spare, 16 workers, and 40,000 new ids a second that expire after 5 s.
It had 59 crashes with restarts, 80 pauses and 60 drains. A restart would hide a leak, so server-0 and manager-0 are never hit. The run precedes the later
changes to row creation and to the recovery of the map.

All 288,000 steps completed without a violation, and the longest call took 0.94 s. Every push is checked in the table without expiry. In the other, lost
updates show only in rows that were never idle for 5 s, and new ids are sampled.

| Each sixth of the incidents | 1 | 2 | 3 | 4 | 5 | 6 | Last over first |
|---|---|---|---|---|---|---|---|
| All servers, MiB | 1,428 | 1,426 | 1,442 | 1,448 | 1,452 | 1,454 | 1.02 |
| server-0, MiB | 255 | 266 | 264 | 270 | 272 | 270 | 1.06 |
| manager-0, MiB | 20.9 | 21.8 | 22.0 | 22.1 | 22.9 | 23.0 | 1.10 |
| Three etcd members, MiB | 214 | 271 | 261 | 326 | 336 | 315 | **1.47** |
| Push p99, ms | 20.5 | 34.2 | 20.2 | 32.1 | 26.1 | 26.5 | **1.29** |
| The same between incidents | 10.2 | 11.8 | 10.1 | 10.7 | 9.7 | 15.6 | **1.53** |

**The aim of at most 10% drift is met for the servers' memory, and missed for p99 and etcd.** The overall p99 has no trend, but varies by more than 10% with the
faults drawn. Between incidents, p99 per two minutes stayed between 7 and 14 ms for 56 minutes, and was then 18 and 40 ms. The whole test suite started on all cores
about two minutes before the end, which probably explains the last figure; a run on a quiet machine has not confirmed it.

An etcd member had 43 MiB of anonymous memory at an age of 200 s, and 120 MiB at 1,700 s, with a database of 1.4 MB. Its Raft log, whose entries hold whole maps,
is the likely cause. `--snapshot-count` should bound that, but this run did not show the bound.
