# The cost of the fixes on the standard workload

Method: `workloads/standard.toml`, three alternating runs each of 4d97cfa and 2882dd8 on a shared host. No run showed a violation.

| | 4d97cfa | 2882dd8 |
|---|---|---|
| Server CPU time per pull and push, µs | 133, 131, 122 | 123, 119, 112 |
| Push p99, ms | 8.5, 2258, 5891 | 7.8, 4097, 7.2 |

The three runs with a p99 of seconds waited for the host's CPUs, so they say nothing about latency. That of 2882dd8 completed 93% of its
steps. Range copies, and ranges that sync to disk because they have two servers, were not measured at that commit.

## Commit 9134599, with range copies and two servers

Method: release builds of 4d97cfa and 9134599, three alternating runs each on an otherwise idle 32-core AMD EPYC virtual machine on a
shared host. Each run executes `./dev run chainps bench WORKLOAD --report FILE` for `workloads/standard.toml`,
`workloads/range_copy.toml` and the following workload, in which the ranges of 9134599 sync to disk after the crash:

```toml
name = "no_spare"
seed = 1
servers = 3
spare_servers = 0
workers = 16
duration_s = 15

[[tables]]
name = "item"
rows = 200000
dim = 64
rows_per_step = 256

[[faults]]
at_s = 1.0
action = "kill"
target = "head"
```

No run had a violation, an error or an unexplained eviction, and each completed all its steps: 75,000, 300,000 and 1,200.
A pair is one push message plus one pull message.

| Workload | Measure | 4d97cfa | 9134599 |
|---|---|---|---|
| `standard` | Push p50, ms | 3.5, 3.6, 3.6 | 3.6, 3.5, 3.3 |
| | Push p99, ms | 8.8, 7.6, 7.7 | 6.0, 6.3, 5.9 |
| | Longest stall, ms | 57, 56, 62 | 54, 45, 40 |
| | Repair, s | 2.3, 2.2, 2.4 | 2.9, 1.8, 1.9 |
| | Server CPU time per pair, µs | 126, 127, 128 | 117, 116, 108 |
| `range_copy` | Push p50, ms | 1.8, 1.8, 1.9 | 2.5, 2.6, 2.5 |
| | Push p99, ms | 7.7, 8.5, 9.5 | 8.2, 8.9, 6.3 |
| | Longest stall, ms | 128, 127, 130 | 130, 136, 148 |
| | Repair, s | 2.4, 2.8, 3.0 | 3.2, 3.7, 2.7 |
| | Server CPU time per pair, µs | 186, 188, 186 | 152, 156, 150 |
| `no_spare` | Push p50, ms | 1.7, 1.4, 1.5 | 6.9, 8.1, 7.1 |
| | Push p99, ms | 2.6, 2.3, 2.5 | 39, 46, 15 |
| | Longest stall, ms | 21, 12, 15 | 85, 137, 64 |
| | Server CPU time per pair, µs | 112, 95, 102 | 940, 927, 876 |
| | Resident memory of the servers, MB | 243, 246, 263 | 496, 500, 493 |
| All three | Wait for the host's CPUs in a run of 131 to 138 s, s | 3.0, 1.9, 2.6 | 17.6, 5.8, 1.9 |

With two servers, a pair costs nine times the CPU time and the servers use twice the memory. A rise is expected from
[syncing to disk](../docs/durability.md#fewer-than-three-servers), but no run isolates that fix. The load is light, at 80 steps a second,
and the disk is fast: a synchronous write of 4 KiB (`dd oflag=dsync`) took 0.2 to 0.3 ms. Neither the capacity with two servers nor
their memory with larger tables was measured. The cause of the higher p50 and longer stall of `range_copy` is unknown.
