# Placement of ranges on servers

## Problem

The fullest server limits both memory and throughput, so replicas, heads and tails must be even for any number of
servers and ranges. Chain writes are batched per link, so each additional successor of a server costs one more socket
write per loop iteration.

## Options

All three have even arcs. Each cell gives the replicas of the fullest server over the mean, then the mean number of
distinct successors of a server. They are computed from the placements, with three replicas; the first column is the
mean of 100 shuffles.

| Servers, ranges | Shuffled tokens | Round-robin, next token owners | Round-robin, next servers in a server ring |
|---|---|---|---|
| 8, 64 | 1.17, 5.13 | 1.00, 1.00 | 1.00, 1.00 |
| 12, 64 | 1.25, 4.51 | 1.12, 1.08 | 1.00, 1.00 |
| 48, 64 | 1.64, 1.33 | 1.50, 1.02 | 1.00, 1.00 |
| 8, 10 | 1.61, 1.27 | 1.33, 1.25 | 1.07, 1.00 |
| 8, 4 | 2.00, 0.50 | 2.00, 0.50 | 1.33, 1.00 |

Plain round-robin is even only if the server count divides the range count. Otherwise the surplus tokens go to adjacent
servers, whose chains overlap, and a server without a token holds nothing.

## Decision

The third. The map lists the servers in ring order, a chain is the token's owner and the next servers in that list, and
the last, partial round of tokens is spaced evenly. Any two servers then differ by at most one head, one tail and one
replica.

The price is paid after a failure without a spare: the next three servers take all of the dead server's replicas (4/3 of
their load), and the first of them heads twice as many ranges. Shuffled tokens would spread that. The dead server keeps
its tokens, so that the next server to register restores the even placement by copying only its own share. The effect of
the successor count on throughput was not measured here.

## One mechanism for every move

`get_target_chain` says where a range belongs, and `decide_range` takes one step towards it, adding replicas before it
removes any. A repair, a spare's takeover and a server's return differ only in how they change the target. Every epoch
restarts a copy, so a running copy is interrupted only by a failure, and two joiners are promoted together.

The decision is recomputed over the whole map, but only when the observations or the map change. One crash, on a shared
machine, mean of 20 calls:

| Servers, ranges | Decision | Encoded map |
|---|---|---|
| 64, 64 | 0.25 ms | 9 kB |
| 256, 256 | 2.2 ms | 36 kB |
| 256, 4,096 | 16 ms | 366 kB |
