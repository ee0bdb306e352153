# The rate of a copy

## Problem

A tail applies an entry only after the joiner has echoed it, and entries share a connection with the chunks of rows. Whatever a
copy queues on that path delays every push. The window of chunks doubled until it added 10 ms, and never shrank.

## Options

| Option | Result |
|---|---|
| Shrink the window on delay, without a floor | [Tried earlier](failover-latency.md#what-did-not-help): an overloaded source took 42 s to repair instead of 12 |
| A second connection for chunks and `kStreamApply`, which refers only to echoed entries | Not built. Entries would pass the chunks in the sockets, but not in the queue of a saturated link, so it needs a controlled window as well |
| Resize the window each round trip towards 2 ms of queueing | Chosen. Entries still wait behind chunks, for about that long |

Three rules keep other delays from starving a repair. The target rises to twice the jitter of the round trip. The copy keeps a fifth of
its connection's traffic, or a quarter for a sole member; by a count of its messages, more would saturate a sole member whose link
carries twice its usual traffic. A delay of 25 ms at the smallest window counts as a longer path.

## Measurements

The model in `copy_window_test.cc` runs eight windows over one queue, half of whose bandwidth goes to entries. Both versions
use all of the remaining bandwidth.

| Link, MB/s | 25 | 85 | 170 | 680 |
|---|---|---|---|---|
| p99 of an entry's wait before, ms | 50.2 | 42.5 | 37.0 | 9.7 |
| After | 20.6 | 7.7 | 4.8 | 3.0 |

`benchmarks/limited_copy.py --scale 4` runs a real cluster with links of 1.45 Gbit/s. In one pair of successive runs with one failure,
push p99 during the copy fell from 1,335 to 279 ms, and the copy's share of the remaining bandwidth was 82% and 85%. The machine had a
load average of 90 to 230 on 32 cores, so that proves little: two more runs of the new window gave 1,257 ms at 68% and 691 ms at 76%, with
hundreds of milliseconds before the crash too.

**Two failures miss the bound of 50 ms.** The copy used 61% of what training left on a sole member's output, but push p99 rose
steadily from 30 ms to 2.1 s. That member sends each entry to two joiners and answers all pulls of its range, so the minimum share may
saturate its link. Not tried: a lower minimum, and planning range groups around a sole member.
