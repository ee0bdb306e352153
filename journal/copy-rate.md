# The rate of a copy

## Problem

A tail applies an entry only after the joiner has echoed it, and entries share a connection with the chunks of rows. Whatever a
copy queues on that path delays every push. The window of chunks doubled until it added 10 ms, and never shrank.

## Options

| Option | Result |
|---|---|
| Shrink the window on delay, without a floor | [Tried earlier](failover-latency.md#what-did-not-help): an overloaded source took 42 s to repair instead of 12 |
| A second connection for chunks and `kStreamApply`, which refers only to echoed entries | Not built. Entries would pass the chunks in the sockets, but not in the queue of a saturated link, so it needs a controlled window as well |
| Resize the window each round trip towards 1 ms of queueing | Chosen. Entries still wait behind chunks, for about that long |

Three rules keep other delays from starving a repair. The target rises to 1.5 times the jitter of the round trip. The copy keeps a fifth of
its connection's traffic, or a quarter for a sole member; by a count of its messages, more would saturate a sole member whose link
carries twice its usual traffic. A delay of 25 ms at the smallest window counts as a longer path.

## Measurements

The model in `copy_window_test.cc` runs eight windows over one queue, half of whose bandwidth goes to entries. Both versions
use all of the remaining bandwidth.

| Link, MB/s | 25 | 85 | 170 | 680 |
|---|---|---|---|---|
| p99 of an entry's wait before, ms | 50.2 | 42.5 | 37.0 | 9.7 |
| With a target of 2 ms | 20.6 | 7.7 | 4.8 | 3.0 |

## Limited links

`benchmarks/limited_copy.py` limits each server's link to twice its training traffic. Each row below is one run with `--scale 4`
(1.45 Gbit/s), and its p99 includes the failover itself. "Steady" is the usual p99 of the periods of 100 ms.

| Failures | Design | Push p99; steady, ms | Share of the remaining bandwidth | Repair, s |
|---|---|---|---|---|
| 1 | Target of 2 ms, or twice the jitter | 28; 17-27 | 91% | 7.5 |
| 1 | 1 ms, or the jitter | 20; 10-16 | 91% | 7.5 |
| 2 | A sole member is the [middle](patches/sole-member-as-middle.patch) of its healthy chains | 2,114 | 63% | 20.8 |
| 2 | It keeps its positions | 368 | 79% | 13.1 |
| 2 | It is their tail (chosen) | 80; 28-38 | 91% | 7.5 |
| 2 | And 1 ms, or 1.5 times the jitter (chosen) | 42; 22-30 | 91% | 7.4 |
| 2 | The same with a minimum share of a tenth, and a third of the smallest window | 41; 21-26 | 86% | 8.3 |
| 2 | The chosen ones, and drains (chosen) | 37; 9-18 | 92% | 7.3 |

The minimum share was the suspect, **wrongly**. A trace of the windows showed that their shortest round trips were 1 to 11 ms instead
of 0.4: a copy begins in the failover's backlog, and then never lets the queue empty. With drains they are below 1 ms. One copy cannot
drain a shared queue, so the drains are timed from the start of the epoch, which all sources see together.

Relayed pushes then stopped returning in full, which cut the training traffic, and so the limit, by a quarter. A sole member's traffic hardly fell.
By a count of its messages, training took 83% of its link; with half of the clients moving its other ranges to its neighbour, 63 to 66% were measured.
Moving all would saturate the neighbour. Push p99 in ms, with `--scale 2` (2.2 Gbit/s) on a Zen 3 machine, alternating within each pair:

| Version | One failure | Share | Two failures | Share |
|---|---|---|---|---|
| 43b1c96 | 2,334, 756, 410 | 76-90% | 1,926, 2,177, 3,889 | 70-77% |
| The last row above | 67, 136, 50 | 89-90% | 257, 266, 147 | 80-84% |
| And moved groups (795d619, chosen) | 55, 19, 24 | 90-91% | 160, 58, 418 | 66-85% |
| And [a first drain of 250 ms](patches/long-first-drain.patch) | 17, 16, 42 | 89-91% | 114, 34, 126 | 85-88% |

In the first pair the p99 includes the failover, and training ended up to 3 s before the repair. The second pair omits the calls that the failover caught.

The long first drain was reverted. It won five of six noisy pairs, but it cost a copy over a 100 ms round trip 387 ms of 3.1 s, and needed a looser test.

**Two failures still miss 50 ms.** In the last row, the two slow runs waited 92 and 116 CPU seconds for the host, and the other 32. At full scale, the
namespaces leave 32 cores too little CPU time: one failure gave 0.5 to 3 s before these changes, on links that were not full.

One early run on an overloaded machine reported 193 violations, and its report was lost. Three runs with too few cores had only unanswered and late calls, and no wrong row.

## Two crashes near capacity

`benchmarks/crash_near_capacity.py` crashes two members at 80% of 15,100 pairs/s per server. A sole member then gets a message from every call
instead of a third of them, which overloads it whatever the copy does. Yielding to training only prolongs that.

| Design | Repair, s | Until p99 is within 50 ms, s |
|---|---|---|
| The window follows the delay | 2.6, 3.8 | Still over 1 s late when the runs ended |
| The largest window while a sole member's thread is saturated (chosen) | 1.5-1.7 | 5.5, 4.7, 5.1, 3.4 |
| And moved groups | 1.6-1.8 | 5.1, 4.4, 4.7 |

A window six times as large was no faster (1.23 s against 1.15, at a lower load). The repair leaves a backlog of 0.9 s, which a fifth of
the capacity needs 3.6 s to clear. See [catch-up.md](catch-up.md#the-roofline-and-joiners-as-gateways).

## A sole member's interface

A saturated sole member [starved its copies](bugs/sole-member-starves-copies.md). It now favours one copy per range, which keeps a fifth of all that the server sends. That joiner is promoted at once,
as the tail, and continues the other's copy. This halves the sole member's copying without a chain of joiners, which would have changed who echoes and who reports a broken stream.

The share conflicts with limited links, where a sole member's training takes 66% of its interface. Push p99 of `limited_copy.py --scale 4 --failures 2`, one run each on a busy machine:

| Version | p99, ms | Repair, s |
|---|---|---|
| Before | 89, 57 | 11.8, 11.5 |
| Only the favoured copy and the early promotion | 115 | 12.0 |
| And a share of a sixth, from the first chunk | 352 | 12.4 |
| And a quarter | 1,590; 1,076 with the rules for hidden queues | 12.4, 12.3 |

With the share, the failover's backlog never drained. The old share of a link had been harmless only because the largest window capped it, which is also why it starved.
The share therefore begins 2 s after the epoch, and applies only while the copy is below it on average. On these links the copies have about a third. **That last form has no valid run of this benchmark:**
the machine was overloaded, and the old build also had a p99 of 5 to 6 s.

Near the CPU's capacity, a largest window for the favoured copy alone lengthened the repair from 2.3-2.8 s to 3.3-4.6, and did not shorten the catch-up. Both copies therefore still get it. That form was not timed either.

## One share for all repairs

[Pulls starved](bugs/pulls-starve-a-repair.md) the copies of ranges with two members, so every repair now has the share. It is divided among the links with a copy at least as urgent: those of the source,
or those of the joiner if it has more, because many sources would otherwise fill its interface.

The share was also the cause of [the longer pushes on limited links](limits-comparison.md#repairs-over-limited-links-with-640ddf3d). With a fifth, every run had a spike from 2 s after the crash, when the share began.
Push p99 is that of `limited_copy.py --scale 4 --failures 2 --set duration_s=20`, in alternating runs on an idle machine with 32 cores. It includes the failover.

| Share | Push p99, ms | Repair under pulls, s | Second member of a saturated sole member, s |
|---|---|---|---|
| 0.4.0 | 36, 63, 73, 55 | Over 60 | 57 to 63, earlier |
| None | 65, 71, 82, 64 | | |
| A tenth | 61, 69, 57, 69 | 39, 38 | |
| A fifth | 53, 81, 257, 114 | 23, 23 | 17 to 22, earlier |
| 0.4.0, in a second series | 78, 58, 59, 70, 54 | | |
| A fifth, after 2 s below a tenth (chosen) | 61, 71, 57, 47, 140 | 24, 22, 24 | 21, 21, 22 |

A tenth spares the limited links, but slows the repairs that need the share. Where training leaves about a fifth, enforcing it gains little and builds a queue, whereas a starved copy is far below it.
The chosen rule separates those cases. **One of its five runs still had the spike**, probably because a link fell below a tenth during the failover's backlog. That was not traced.
