# The cost of the fixes on the standard workload

Method: `workloads/standard.toml`, three alternating runs each of 4d97cfa and 2882dd8 on a shared host. No run showed a violation.

| | 4d97cfa | 2882dd8 |
|---|---|---|
| Server CPU time per pull and push, µs | 133, 131, 122 | 123, 119, 112 |
| Push p99, ms | 8.5, 2258, 5891 | 7.8, 4097, 7.2 |

The three runs with a p99 of seconds waited for the host's CPUs, so they say nothing about latency. That of 2882dd8 completed 93% of its
steps. Range copies, and ranges that sync to disk because they have two servers, were not measured.
