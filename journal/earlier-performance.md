# Performance figures from the development of 0.4.0

[The performance page](../docs/performance.md) had collected these figures from a dozen commits before it was measured again. They are kept for
the cases that were not repeated.

Unless stated otherwise, figures are from commit 03eaec3 with TLS, three replicas, default settings and `coalesce = false`, over
loopback on one 32-core AMD EPYC virtual machine that also runs the workers. Lists are three runs, alternating with what they are
compared with. Every run was checked and had no violation. A push is timed from when it was due, so its latency includes any
backlog. A **pair** is one push message plus one pull message to one range.

Commit b1f6527 has the code of 03eaec3, and replaces the other commits after 0.2.0 that this page names. The comparisons with 0.1.0 ran on Zen 3, where the cipher is slower for lack of AVX-512. The others ran on Zen 5 unless stated otherwise.

## Training through a crash

    ./dev run chainps bench workloads/standard.toml --report report.json
    ./dev run python benchmarks/plot_latency.py report.json latency.svg

8 servers take 10,000 pairs a second each from 250 workers for 60 s, and one is killed.

| On Zen 3 | e6eeb77 | 0.3.0 |
|---|---|---|
| Push p99 of the whole run, ms | 6.3, 6.1, 6.2 | 6.4, 5.8, 6.0 |
| Push p99 during the copy, ms | 12, 11, 10 | 10, 10, 10 |
| Longest call, ms | 54, 61, 46 | 54, 49, 39 |
| Crash to three members everywhere, s | 2.0, 2.1, 2.6 | 2.5, 1.9, 1.9 |
| CPU per pair of servers; of workers, us (medians) | 113; 37 | 112; 37 |
| Server memory over values and optimizer state | 1.12 | 1.11 |

CPU per pair falls as the load rises, because threads wake less often.

With `python benchmarks/publish.py workloads/standard.toml`, which publishes every 10 s from the start of the prefill, a follower was at most
49, 34 and 72 s behind, and push p99 was 12.8, 7.8 and 15.7 ms.

## Capacity

    ./dev run chainps bench workloads/capacity.toml --find-capacity --set workers_per_process=1

2,000 workers, and one core per server. chainps keeps p99 within 50 ms. ps-lite 15b8adf has one replica, no encryption and a
process per worker, and is saturated, with a push p99 of 200 to 300 ms.

| | Pairs/s per server core | Over ps-lite | Worker CPU per pair, us |
|---|---|---|---|
| chainps, a process per worker | 10,051, 14,196, 13,392 | 1.34, 2.08, 2.36 | 83, 100, 76 |
| chainps, workers share processes | 12,678, 15,132, 14,632 | 1.69, 2.21, 2.58 | 42, 33, 35 |
| ps-lite | 7,519, 6,841, 5,674 | | 290, 289, 229 |

Only the first row is like for like: over loopback, a server pays for waking each worker process. The machine's speed drifts, which
costs a search with a latency bound more than a saturated run. The journal has the [roofline](relay-cache.md#roofline).

On 14 cores of a shared Intel Xeon, in adjacent saturated runs of 3d58bc7 with a process per worker and a core per server, the ratio is
1.39, 1.25 and 1.47 for 2,000 workers, and 1.22, 1.02 and 1.04 for 32.

With servers of one thread in overload on Zen 3 (`step_interval_ms=20`, a process per worker), and with eight large trainers
(`benchmarks/large_trainer.py --trainers 8 --ids 104000 --table-rows 100000 --threads 1`, which checks no value):

| | 2b91746 | 0.3.0 |
|---|---|---|
| Pairs/s per server | 12,268, 13,219, 13,680 | 11,322, 12,734, 12,313 |
| The same with bfloat16 and `push_pull` | 17,686, 17,848, 19,545 | 16,243, 17,229, 16,697 |
| Large trainers: server CPU per row, ns | 1,320, 1,323, 1,326 | 1,688, 1,547, 1,475 |
| The same with bfloat16 | 924, 897, 906 | 1,295, 1,115, 1,342 |

With four servers of one range each on Zen 3, and 3 s per run, one core sustained 15,282, 12,023 and 14,064 pairs/s. Four cores
(`server_threads=4`, `workers_per_process=167`) sustained 23,561, 26,855 and 38,222 on another machine, which withheld CPU time in the first
two runs. With its default of four worker processes, the bench reaches only about 19,000.

## Other workloads

    ./dev run python benchmarks/workload_matrix.py REGEX    # runs similar variants, and the switches

Four servers and a closed loop of 2 s, on commit f1d6027. A lone worker has 64 ranges, four threads per server and
`coalesce = true`; the others have four ranges and one thread.

| Workload | Steps completed | 0.1.0 |
|---|---|---|
| One worker, 128 rows of 64 floats | 1,232, 1,279, 1,304 | 1,171, 1,067, 1,224 |
| One worker, 4,096 rows | 486, 519, 598 | 451, 420, 466 |
| 256 workers, 16 rows in each of 40 tables of mixed widths and optimizers | 5,747, 6,245, 8,128 | 5,057, 5,120, 6,339 |
| 256 workers, 2,048 rows of 4 floats in a growing table | 6,662, 7,094, 9,796 | 5,938, 6,115, 6,656 |
| 8 workers, a dense tensor of a million floats | 342, 368, 492 | 296, 288, 296 |

If all workers are due at the same instant (`phase = "aligned"`, 5 s without faults), push p99 is 59, 56 and 56 ms with capacity.toml (83, 82 and 82 on Zen 3, commit 2b91746),
and 75, 48 and 59 ms with standard.toml. With 24 rows of 8 floats per step and one thread, it is 34, 34 and 36 ms.

## Silent failures and contention

    ./dev run python benchmarks/scenarios.py NAME

The standard load, with each scenario shortened to between 5 and 10 s.

| Name and commit | Measure | Result | 0.1.0 |
|---|---|---|---|
| `one_silent`, 18f82de | Longest call after a head is isolated, ms | 180, 174, 165 | 821, 796, 800 |
| | Repair, s | 2.9, 2.9, 2.8 | 3.2, 3.0, 3.0 |
| `two_silent`, near e78c78b | Longest call after head and middle are isolated, ms | 659, 573, 491 | 1,367 to 1,503 |
| | The same from its submission, without the backlog | 290, 308, 270 | |
| `short_pause`, 18f82de | Longest call during a pause of 1 s, ms | 185, 186, 158 | 800, 794, 673 |
| | Repair traffic over the server's state | 14% | All |
| `range_copy_isolated`, f672aec | Push p99 during the copy, ms (Zen 5) | 20, 21, 10 | 359, 442, 430 |

`soak` (18f82de) ran once for its full 30 minutes, with 242 faults. All but 9 of 2.25 million steps completed, and every eviction had a fault.
Push p99 was 41 ms outside the 2 s after each fault and 187 ms overall, and the longest call took 1.2 s.

`busy_cores` (972100d) ran twice for its full ten minutes, with 4 servers and 40 workers on 8 cores. All steps completed and nobody was
evicted, as with the fixed timeout.

These scripts in `benchmarks/` cover limited links, slow servers and a load near capacity:

| Command and commit | Measure | Result |
|---|---|---|
| `limited_copy.py --scale 2`, 795d619 | Push p99 during a copy over links of twice the training traffic, ms (half the standard load, Zen 3) | 55, 19, 24 |
| | The copy's share of the remaining bandwidth | 90 to 91% |
| The same with `--failures 2`, ee1753b | Push p99, ms | 50, 49, 86 |
| | Share | 89 to 90% |
| `slow_server.py delay`, `loss`, `cpu`; 217448d to 91f7a12 | Time until push p99 is within 50 ms again, s (single runs) | 7.8; 5.6; 7.5 and 6.4 |
| `crash_near_capacity.py --capacity-interval-ms 151`, ee1753b | The same after two members crash near 80% of the capacity (Zen 3) | 4.6, 7.1, 3.1; [0.3.0 has 2.9, 3.3, 2.9](catch-up.md#a-later-measurement) |

## PyTorch step time

An `EmbeddingCollection` always makes one pull for all its modules. Separate modules share a pull only in training, from the second
batch on, outside activation checkpointing, and if their ids are the model's arguments, or views of those or of one tensor.
An operation on `weight` transfers the rows that it spans, so a penalty on all parameters transfers the whole table.
A worker pulls each parameter of a `Dense` twice per step, which dominates the servers' load once they outnumber the step's embedding values.

    ./dev run python benchmarks/torch_step.py --step-count 10
    ./dev run python benchmarks/dense_step.py

One single-threaded worker runs the lookups, backward pass and push of 26 features with rows of 32 values and skewed ids. Four local
single-threaded servers have three replicas and TLS. Times are the median and range of five alternating runs, on a 32-core
AMD EPYC virtual machine. There is no tower, so a prefetch has little computation to overlap with.

| Model | Batch of 512 | Batch of 4,096 |
|---|---|---|
| Separate modules, ids computed for each in `forward` | 19.9 ms (18.8-23.8) | 31.5 ms (30.9-38.2) |
| Separate modules, the model's arguments | 8.9 ms (6.7-10.0) | 18.2 ms (17.0-20.3) |
| Separate modules, columns of one tensor | 9.0 ms (7.7-10.3) | 20.1 ms (16.1-22.2) |
| `EmbeddingCollection` | 7.3 ms (6.0-8.0) | 17.9 ms (14.3-22.2) |
| The same with `prefetch` | 6.6 ms (5.6-7.1) | 16.6 ms (11.5-19.5) |
| One table, with an id offset per feature | 4.0 ms (3.2-4.7) | 15.7 ms (12.4-18.2) |
| `client.pull` and `push` alone | 3.8 ms (3.7-4.9) | 16.5 ms (13.0-17.6) |
| Local `torch.nn`, sparse SGD | 2.3 ms (1.5-3.2) | 9.8 ms (9.4-18.6) |

The second command trains a perceptron of four layers on batches of 32, with the same cluster:

| Model | 130,000 parameters | 1,000,000 parameters |
|---|---|---|
| `Dense` | 4.5 ms (4.3-4.8) | 15.5 ms (14.9-17.2) |
| `client.pull` and `push` alone | 2.0 ms (1.7-2.1) | 6.8 ms (6.5-7.6) |
| Local `torch.nn`, SGD | 1.3 ms (1.1-1.3) | 5.9 ms (4.1-6.7) |

## Large trainers

    ./dev build release large_step_benchmark
    ./dev run python benchmarks/large_trainer.py --table-rows 100000 --server-threads 4 --language cpp python --zipf 0 1.05

One client pulls and pushes 260,000 ids with rows of 64 floats, on Zen 3. This script checks no value.

| Million distinct rows/s | 71c44c4 | 0.3.0 |
|---|---|---|
| Uniform ids, C++ | 4.5, 3.8, 4.5 | 1.4, 1.5, 1.3 |
| Uniform ids, Python | 4.3, 3.3, 4.5 | 1.4, 1.2, 1.5 |
| Zipf ids, C++ | 3.2, 2.0, 3.3 | 0.8, 0.9, 0.9 |

In paired runs, steps of 512 ids take [up to 13% longer](large-calls.md#small-steps) than with 0.3.0. A [shared session](../docs/shared-sessions.md) of eight ranks
halves the servers' CPU time on 256 ranges.

`benchmarks/dlrm_step.py` trains a DLRM with 26 tables and a batch of 16,384 on one H200, whose 16 cores also run three servers. These are medians of three alternating runs.

| Samples/s, and the GPU's idle share | Now | 0.3.0 |
|---|---|---|
| No prefetch | 392,000; 93% | 118,000; 97% |
| `prefetch` | 472,000; 91% | 156,000; 95% |
| With `max_pending_steps=2` too | 564,000; 90% | |
| Local tables | 2,757,000; 54% | |

## Measured only on 0.1.0

These single runs of commit bb8fa41 had no TLS on one machine, and no range groups.

| Name | Scenario | Result |
|---|---|---|
| `with_etcd_leader` | The etcd leader is killed with a server | Longest call 811, 443 and 1,132 ms |
| `with_manager` | A manager is killed with a server | Longest call 83, 95 and 72 ms |
| `checkpoint` | A checkpoint at the standard load | 1.8 GB/s; push p99 at most 17 ms; restored exactly |
| `checkpoint_server_crash` | A head is killed during it | 1.2 GB/s; longest call 821 ms; restored exactly |
| `checkpoint_worker_crashes` | 20 workers are killed during it | 2.2 GB/s; push p99 at most 13 ms; restored exactly |
| `16_servers` | 500 worker processes at the full rate, a crash | Overloads the machine: 52% of steps. At half the rate: 93 to 100% of steps; push p99 180, 2,044, 502 and 58 ms |
| `64_servers` | 2,000 workers, 213,000 small pairs/s, a crash | 99.9% of steps; longest call 1,014 ms. At 237,000 pairs/s: 91% of steps |
| `256_servers` | 8,000 workers, one step each, a crash | All steps; longest call 943 ms |

Growing from 8 to 12 servers, draining back and restarting every node at the standard load
(`tests/cluster/resize_driver.py`) took 2 to 6, 2 to 3 and 22 to 33 s. The longest call was 93, 64 and 318 ms.
The journal has the cost of [disk durability](disk-durability.md).

## Separate machines

    chainps bench WORKLOAD --cluster FILE --shard I/N    # on each worker machine

Every step waits for the slowest server. These single runs used virtual machines, of which the worst lost half its CPU time to other tenants,
and a tunnelled network that cannot carry full_size.toml's 2,048 rows per step. The first has 256, in bfloat16 with `push_pull`.

| | Steps completed | Call p50 / p99, ms | Fault |
|---|---|---|---|
| [64 servers, 2,000 processes, 80 GB](time-at-full-size.md), 628,000 update messages/s due | 62%; a program that only moves such messages, 50% | 268 / 1,003 | Two neighbours lose power: calls up to 0.7 s, repair 111 s |
| [256 servers, 10,000 sessions](many-stalled-sessions.md), a step every 8 s, `min_failure_timeout_ms = 500` | All before the fault; 68% overall | 118 / 537 before the fault | A zone loses power: calls up to 72 s, 14 evictions of live servers |

In the first, every row was right, but a slow server made 1,994 calls take 2 to 4 s. The second's rows were not checked.

**Projected, not measured,** for 4 TB and 4,000 workers with 2,000 rows every 200 ms:

| Per server | Cores | Memory | Network | Repair at 1.2 GB/s |
|---|---|---|---|---|
| 32 servers | 3 | 416 GB | 8 Gbit/s | 5 min |
| 256 servers | 2 | 52 GB | 1 Gbit/s | 40 s |
