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
