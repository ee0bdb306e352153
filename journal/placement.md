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
replica. Every second round of tokens [runs its chains in reverse](separate-machines.md#what-limits-the-network), which
gives a server two successors.

The price is paid after a failure without a spare: the next three servers take all of the dead server's replicas (4/3 of
their load), and the first of them heads twice as many ranges. Shuffled tokens would spread that. The dead server keeps
its tokens, so that the next server to register restores the even placement by copying only its own share.

## Token count and order, measured

Eight single-threaded servers without a spare, 2 million rows of 64 floats, and 64 workers that each pull and push 2,048
rows every 100 ms. Two alternating rounds of 3 s on a busy machine, then the same with one crash.

| Tokens per server | Update messages per step | Server CPU per step, ms | Worker CPU per step, ms | Fullest over mean, before and after the crash | Repair, s |
|---|---|---|---|---|---|
| 1 | 8 | 4.5, 4.3 | 1.9, 1.8 | 1.00, 1.17 | 0.35, 0.26 |
| 8, round-robin | 64 | 5.9, 5.7 | 3.3, 3.2 | 1.00, 1.17 | 0.48, 0.37 |
| 8, shuffled | 64 | 7.4, 7.5 | 3.2, 3.1 | 1.17, 1.09 | 0.48, 0.38 |

A round with 125 workers saturated both 64-range clusters: server CPU was 2.7, 5.4 and 5.6 ms per step, and repairs took
0.73, 0.91 and 0.58 s. Round-robin is the default, and `--shuffle-tokens` the switch.

One token per server is cheapest, but it fills only three threads of a server and needs splits for most resizes. The
default of 64 ranges is one token per server at 64 servers. `--ranges` sets it for smaller clusters.

## Order of a degraded chain

A pull and a push cost a tail about 38 us, a head 22 and a middle member 14. In ring order, a dead server's predecessor
becomes the tail of twice as many ranges and also feeds their joiners. A new epoch may order its members freely, so
`order_degraded_chains` swaps head and tail wherever that evens out these costs. By this model, the busiest server goes
from 1.51 times its normal load to 1.41 with one range per server, and to about 1.3 with eight. The gain was not timed.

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
