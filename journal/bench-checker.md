# Checking every update at full load

## Problem

The bench must show that each of 150 million row updates a minute was applied exactly once, under any optimizer and row
width, and must check every pull. Its own work counts toward the reported worker CPU. A 30-minute run with 2,000 workers
sends 18 million updates to the hottest row, and float32 counts exactly only to 16.8 million.

## Gradients

These options were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Log every push | 40 GB a minute at the standard load. |
| Constant or +1/-1 gradients | Adagrad's accumulator is then a count, so a lost and a doubled update of a row cancel. Signed values also cannot show that a read went backward. |
| Dense positive patterns | Any other worker's update masks a stale read, and every column of a hot row passes 2^24. |
| One random weight, in a column chosen by (worker, row) | Chosen. |

With one column per worker, only 1/dim of the other workers can mask a missing update, each column grows 1/dim as fast,
and generating or checking a row touches one float. The servers still do the arithmetic for every column. The weights go
up to 8, and shrink with the length of the run. When even weight 1 would overflow (width 1 or row-wise Adagrad, millions
of steps), some updates get weight 0, and their loss is invisible; the other rows of the same fragment reveal it.

| Optimizer | Obstacle | Solution |
|---|---|---|
| Adagrad, FTRL | Values depend on the order of updates. | Read the accumulators. Keep them under 2^20, so that each update still raises the value by several ulps. |
| Row-wise Adagrad | `mean(g*g)` is inexact unless dim is a power of two. | Scale the gradient by sqrt(dim), and round the accumulator. |
| Adam | The moments decay. | beta1 = beta2 = 0 makes each step exactly 1. The moments are then checked only by comparing replicas. |

The expected state of a row is an 8-byte linear fingerprint instead of a copy, so 250 million rows take 2 GB.

With uniform ids over 23 million rows, a worker almost never pulls a row that it has pushed, and the read check would
be vacuous. So steps 2n and 2n + 1 share one row.

## Cost

At 2,000 workers and 128 rows per step, sampling ids is 0.9% of the workers' profile and checking pulls 1.0%.
Latencies are raw samples, at 16 bytes per step, instead of histograms: the fault and copy windows are known only
afterwards.

## Worker processes

On one machine, each reply to an idle worker thread costs the server a wakeup. Single 5 s runs of capacity.toml with
500,000 rows, on a 32-core virtual machine about half occupied by other work:

| Worker processes | Server CPU per pair | Worker CPU per pair |
|---|---|---|
| 16 | 85 us | 110 us |
| 6 | 78 us | 90 us |
| 4 | 76 us | 73 us |

`SCHED_BATCH` for the workers, disjoint CPU sets and pinned servers gained nothing. The default went from one process per
two cores to one per four.

## Isolating a process

| Option | Why not |
|---|---|
| The host's firewall | Needs root, and a crash leaves rules behind. |
| nftables in a network namespace | Cannot match a process, and cannot reach a cluster that is already running. |
| A drop-all socket filter | Drops only incoming packets. |
| A hook in the transport | Does not cover etcd, and puts test code on the data path. |
| A TCP MD5 key on the target's sockets | Chosen: each end discards the other's segments, and listeners ignore SYN. |

Polling for new sockets would let a reconnect deliver a heartbeat first, so the bench traces the target and sets the key
on entry to `connect`.
