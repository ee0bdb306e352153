# Thirty minutes of random faults

    chainps bench workloads/standard.toml --set duration_s=1800 --set random_fault_interval_s=10 --set 'faults=[]'

One complete run, on commit a39cd11, at real-time priority on a 32-core machine that was also compiling (load average 70
to 195). It precedes the adaptive copy window.

| Measure | Target | Result |
|---|---|---|
| Violations in 2,249,846 pushes, with 242 faults | 0 | 0 |
| Evictions without an injected fault | 0 | 0 of 183 |
| Due steps completed | 95% | All but 9 |
| Longest call of a live worker | 2 s | **2.34 s**; two faults exceeded 2 s |
| Push p99 outside the 2 s after each fault | 50 ms | **1,380 ms** (p50 4.4 ms) |
| Server memory, median of each 5 minutes | flat | 29.5, 28.8, 32.0, 34.8, 32.5, 30.4 GB |

No pull outside a fault took as long as a second, and their p99 was 137 ms. Pushes are timed from when they were due, so
the misses are a backlog: during a repair the cluster completed about 1,060 of 1,250 steps a second, and afterwards only
about 1,350. CPU per pair was 126 us on servers and 65 us on workers, against 100 and 47 on a quiet machine. The other work is
not the only cause: on a quiet machine, the backlog after two silent failures also outlasts 2 s. [Latency during a
failover](failover-latency.md) has the causes.

An earlier attempt confined the cluster and its workers to 16 cores. It fell 6 s behind within 100 s and was stopped.
