# The cost of the lifecycle changes on the standard workload

Method: release builds of 3d58bc7 and bbe72ec, three alternating runs each without a warm-up, on an otherwise idle 32-core AMD EPYC virtual machine on a
shared host. Each run executes `./dev run chainps bench workloads/standard.toml --report FILE`.

No run had a violation. Each completed all 75,000 steps, evicted only the killed server, and copied 2.74 GB.

| Measure | 3d58bc7 | bbe72ec |
|---|---|---|
| Push p99, ms | 6.4, 7.8, 5.9 | 7.6, 7.4, 6.1 |
| Longest push, ms | 54.5, 49.8, 49.1 | 54.5, 51.8, 55.0 |
| Longest stall, ms | 54.5, 49.8, 49.1 | 55.5, 52.1, 55.0 |
| Repair, s | 2.5, 2.5, 2.3 | 2.3, 2.4, 2.5 |
| Server CPU time per pair, µs | 122, 120, 115 | 118, 118, 115 |
| Wait for the host's CPUs in a run of 67 to 73 s, s | 10.9, 10.8, 1.9 | 11.3, 3.3, 1.1 |

The median p99 is 16% higher, but within the range of 3d58bc7; the two runs with the least wait gave 5.9 and 6.1 ms. The stall is 1 to 6 ms longer in each
pair of runs. Three runs cannot tell whether either difference is real.
