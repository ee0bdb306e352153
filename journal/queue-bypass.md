# A bypass beside the ordered queues

## The problem

A head's [queues](flow-control.md) admit pushes by age, which all heads agree on, so that a full range cannot deadlock. Two kinds of worker do not fit that order:
those on [slow links](bugs/slow-workers-block-the-queue.md), which hold up all younger pushes, and those [of 0.4.0](bugs/old-workers-collapse-upgraded-servers.md), which state no age.

## The design

Some pushes are admitted out of order, into a limit of their own. The queues do not count those bytes, so they make progress as before, even if the bypass is full of incomplete pushes. Heads need therefore not agree on who may use it.

| Rule | Why |
|---|---|
| It opens once a payload is 250 ms late, or a staged push has waited that long at an idle chain. | Otherwise it would only double the queues. |
| It stays closed during a repair. | Copies need that memory, and make all payloads late. |
| A late worker is kept out for four times its delay. | A pause of a healthy worker costs it about a second. |
| A worker gets more than half of it only if its last push there finished within 250 ms. | A slow worker looks fast now and then, or to some heads. Its push then stays until the queues reach it. |
| A push reserves its estimated size, and leaves space for a smaller one. | The same. |

## Options

Only the chosen one was built, apart from [an earlier patch](patches/reservations-yield-to-payloads.patch).

| Option | Why not |
|---|---|
| The client adds its expected transfer time to its start time | Those pushes become the oldest later, and hold up the others then. |
| A second queue with its own turn for slow workers | Two very large pushes could be staged at once. |
| Stop reading from an old client | Its commit of a push is behind the next 15 in the same socket. |
| Order old clients by worker id or sequence | The first starved them, and the second starves a worker that is ahead. |

## What failed

The longest call of the healthy worker beside 32 slow ones, one run each:

| Version | Seconds |
|---|---|
| Before | Over 40 |
| A worker is slow until its next prompt payload | 31 |
| It stays slow for a while, and unproven workers get half | 16, 24 |
| A push reserves its whole size | 0.14 |

In the first three, two slow pushes that were prompt by chance filled the bypass. Crediting the queues with the reserved bytes, instead of the admitted ones, then let eight large pushes be staged at once in the simulator.
Judging a worker by the wall clock failed there too, because the clocks of its hosts are skewed.

Requesting the youngest fragment only while half of the waiting space is free lowered the discarded payloads in the same case from 1,550 to 860. That rule, and longer reservations for late workers, now apply only to pushes of several fragments per range.
While they applied to all, and the bypass stayed open during repairs, 320 workers completed 17 pushes a second after two crashes, against 28 and 28 before the bypass, on an overloaded machine.
In a second such run a range was lost. Its logs were not kept. A survivor was probably killed for memory, although four other runs peaked at 1,974 of 2,048 MiB or less.
Afterwards three runs had 35, 45 and 31 pushes a second, against 41 in one run before the bypass. They peaked at 1,951 MiB or less, and lost nothing. That does not prove the cause.

## What stands in the way

The estimated start times of old clients agree only if a push reaches all heads within a fraction of 2 s, and never with the stated times of its large fragments. Each disagreement costs a stall of 3 s and an abort.
That shows only once their oldest pushes exceed a quarter of the spare memory.
