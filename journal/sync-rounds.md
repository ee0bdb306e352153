# Syncs in rounds

## Problem

A range with two servers syncs each entry before it is acknowledged. At a light load a pair then cost
[nine times the CPU time](fix-costs-standard-workload.md). The goal was twice, at the standard load.

Each file already had group commit, but nothing made its groups large: the next sync began when the last one ended. With 64 ranges a server
has 64 files, and each sync is two thread switches, two writes, an `fdatasync` with a metadata write, and several `stat` calls.

## Options

| Option | Result |
|---|---|
| One log per thread, with one sync for all its ranges | Not built. It is the only way to a low cost at a light load, but it changes the stored format, compaction and every reader. |
| `syncfs` in place of many `fdatasync` calls | Not built: it also waits for the files of other programs. |
| A fixed delay before each sync | Not built: a lone worker would wait twice per step, and gain nothing. |
| Rounds, only for files whose syncs cover several requests | Chosen |

A thread's rounds are 0.5 ms apart for each open file, rounded to a power of two and at most 16 ms. A file waits for the next round if its previous sync
covered more than one request, and it has less than 256 KiB to write. Rounds are aligned, so a push that needs 64 files waits for half an
interval on average instead of nearly a whole one. They only delay syncs, so no durability rule changes. They also apply to `durability = "disk"` and to joiner logs.

## Measurements

capacity.toml with three servers of two threads, 64 ranges, a million rows and 2,048 rows per step, for 4 to 6 s. One server is killed at the start. Six cores
of a Zen 5 virtual machine were reserved, and compilers shared its disk. There are two alternating runs of each, and none had a violation.

| Pairs/s per remaining server | Measure | Three servers | Two, 3d58bc7 | Two, with rounds |
|---|---|---|---|---|
| 2,560 | Server CPU per pair, us | 137, 118 | 588, 620 | 367, 366 |
| | Push p50, ms | 2.4, 2.2 | 19, 13 | 23, 20 |
| | Push p99, ms | 5.7, 3.2 | 91, 106 | 100, 101 |
| 6,400 | Server CPU per pair, us | 109, 111 | 272, 262 | 161, 187 |
| | Push p50, ms | 2.4, 2.3 | 50, 41 | 22, 26 |
| | Push p99, ms | 6.8, 8.0 | 174, 95 | 80, 102 |

So a pair costs 1.5 to 1.7 times as much at 64% of the standard load, and still three times as much at 26%, where the median push takes about 5 ms longer.
The build with rounds, which also ran the three servers, had other changes after 3d58bc7, none of them to syncs. At the full standard load, this shared disk saturated with 3d58bc7, at 7,700 pairs/s.

## Few workers in a closed loop

Rounds can slow a few workers that wait for nothing else. The shared disk was too noisy to tell by how much. These are pairs/s per server with
`durability = "disk"`, three servers and 512 rows of 16 floats per step, in two alternating runs of 2 s:

| Workers | Ranges | 3d58bc7 | With rounds |
|---|---|---|---|
| 1 | 64 | 565, 640 | 672, 224 |
| 4 | 64 | 1,759, 448 | 1,365, 1,024 |
| 8 | 6 | 681, 397 | 805, 890 |

## A lone worker

A sync that covers several requests does not imply several workers: a commit notice or a time entry can share one with a lone worker's request, whose next one then waited for a round.
Rounds now start only after a sync that covered **several clients**. Pull p99 in ms of one worker with disk durability and 64 ranges, in alternating runs:

| Machine | Version | | 3d58bc7 |
|---|---|---|---|
| Busy Zen 5 | Several requests | 26, 29, 19 | 17, 15, 11 |
| Busy Zen 5 | Several clients | 12, 13, 23 | 15, 16, 17 |
| Idle Zen 3, `workers_1_disk` | Several clients | 9.7, 10.4, 9.2 | 10.3, 9.1, 8.8 |

The 0.92 of a lone worker in memory did not recur: `workers_1` did 1,090, 1,320 and 1,210 pairs/s on that Zen 3 machine, against 1,238, 1,286 and 1,063.
