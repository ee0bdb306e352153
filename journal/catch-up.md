# Catching up after a fault

## Problem

After two members crash at 80% of the capacity, steps stay late for about 5 s. The goal was 2 s, and it was **missed**. The bench showed only the longest call and the
repair, so it now reports `catch_up_s`. Its quiet percentiles also counted the calls in flight at a fault, which no longer count.

## Where the backlog comes from

capacity.toml with one thread per server and two spares, at 10,600 pairs/s per server, which is 76% of the saturated rate, on an idle 32-core Zen 3 virtual machine.
A head and its successor are killed. Pulls and CPU time were sampled every 0.3 s:

| Period | Pairs/s per original server | The two sole members | The two joiners |
|---|---|---|---|
| Before | 10,600 | 66 and 78% busy | Idle |
| Until the copies end, 2 s | 6,800 to 8,100 | 100% | 56 to 93% |
| Afterwards | 11,200 to 12,500 | 88 to 100% | 71 to 99% |

A sole member gets a message from every call, and sends each entry and each row to two joiners. It serves 70% of the load until its copies end. The resulting backlog of
about a second drains at 6 to 18% above the offered rate. Ending within 2 s needs a backlog of under 0.3 s.

## Attempts

Single runs, interleaved ([patch](patches/copy-yield-variants.patch)). None had a violation.

| Variant | Catch-up, s | Repair, s |
|---|---|---|
| Unchanged | 6.4, 5.3, 4.6 | 2.8, 3.0, 2.0 |
| 1. A range with two members gives up its copy's minimum share while its thread is saturated | 4.5, 6.1 | 2.1, 3.7 |
| 2. And its copy pauses while any range has a sole member | 6.6, 6.2 | 6.0, 6.0 |
| 3. A sole member always uses its largest window, and that is eight times as large | 4.2 | 3.5 |
| 2 and 3 | 3.8, 4.1 | 5.8, 5.6 |

None was kept. Yielding was expected to help, **wrongly**: the copies that may yield run on other servers than the bottleneck, and when postponed they take the
capacity that the backlog needs. The last variant saves about a second, but doubles the time without three members, and cuts throughput to a third for 0.9 s. Its window of
24 MiB would also hold up entries on a limited link.

## What remains

- Chain the second joiner behind the first, which halves a sole member's forwarding and copying ([copy-rate.md](copy-rate.md#two-crashes-near-capacity)).
- The cost of a request cannot fall further under a backlog: links already write 40 KiB at a time, and larger batches [gain nothing](step-path.md#attempts).
- A slow server is evicted only after 1 to 2 s of evidence, so that case cannot meet 2 s without a faster verdict. It was not measured again, nor were two copies over limited links.

## A later measurement

**Catch-up has become slower, and the cause is open.** Alternating runs on an idle Zen 3 machine, none with a violation. No code had been changed for these cases.

| | 3d58bc7 | ee1753b |
|---|---|---|
| `crash_near_capacity.py --capacity-interval-ms 151`: catch-up, s | 2.9, 3.3, 2.9 | 4.6, 7.1, 3.1 |
| Its repair, s | 1.8, 1.7, 1.7 | 1.9, 2.3, 1.9 |
| Its server CPU per pair, us | 75, 74, 74 | 77, 79, 75 |
| `limited_copy.py --scale 2 --failures 2`: push p99 during the copy, ms | 62, 50, 44 | 50, 49, 86 |

The longer repair is the suspect, since the backlog grows throughout it. An earlier series, with b50d5d4, ran on a host that withheld 164 to 283 CPU seconds in five of six runs:
catch-up took 8.8, 8.5 and 9.8 s against 4.4, 9.1 and 6.2, and the limited copy had a p99 of 1,008, 2,204 and 975 ms against 46, 1,118 and 344. The run with 2,204 ms evicted a third server.

The goal is out of reach while a repair takes 2 s: four servers carry 80% of the
capacity of six meanwhile, so the backlog is at least 0.3 s when the repair ends, and needs over a second more. A joiner that served as a gateway would restore part of that capacity.

## A third measurement

**The slower catch-up did not recur.** The same command on an idle Zen 3 machine, in three alternating runs without a violation, and with no change made for this case:

| | 3d58bc7 | b59aa1ed |
|---|---|---|
| Catch-up, s | 4.8, 4.7, 3.1 | 4.0, 4.5, 3.4 |
| Repair, s | 2.2, 2.0, 1.7 | 2.2, 2.0, 1.9 |
| Server CPU per pair, us | 78, 73, 70 | 75, 75, 74 |

So 3d58bc7 also varies from 3 to 5 s. A source's [export](row-creation.md#exporting) has since become cheaper, but still costs three times as much per row as in 3d58bc7.

## The roofline, and joiners as gateways

**The goal is still missed, and no change was kept for it.** These runs use capacity.toml with a thread per server, at 80% of the measured capacity, on a separate 32-core EPYC virtual machine.
Each thread's CPU time was sampled every 0.1 s. No run had a violation.

Before the crashes, the servers are 70 to 79% busy. Afterwards the sole members are at 100% and the joiners at 55 to 85%. Push p99 grows to about 1 s within 1.5 s, and the backlog then drains.

| Limit | Count |
|---|---|
| Copying first | Six copies of 268 MB cost about 3 core-seconds, at an estimated 1 ns per byte at each end. Six servers have 1.2 cores to spare, so the backlog cannot end before about 2.7 s, plus the failover. |
| Copying only with spare time | The backlog ends early, but only if the sole members can serve the load at all. They cannot while every call sends them a message. |
| The same with joiners as gateways | Each joiner then has a fifth of a core for three imports and one export, about 1 s of work. The repair takes about 5 s. |

So 2 s needs both a longer repair and gateways on the joiners. Both were built ([patch](patches/joiner-gateways.patch), on 61ed7a5c). A joiner relays requests to the tail like a further member, and the
tail sends the replies back, so the clients keep their groups. To **wait** means that a saturated source uses its smallest window. All but the unchanged rows promote [the first joiner at once](copy-rate.md#a-sole-members-interface).

| Variant | Catch-up, s | Longest push, ms | Second member, s | Repair, s |
|---|---|---|---|---|
| Unchanged | 3.1, 4.7, 3.1 | 916, 1,031, 998 | 1.4 to 1.8 | 1.9, 1.8, 1.7 |
| Joiners as gateways; no largest window, moved groups or relieved sole member | 3.3, 7.0, 2.8 | 511, 857, 322 | 1.3 to 1.6 | 3.6, 4.7, 2.7 |
| **And all copies wait for 1.5 s** | **2.8, 2.5, 2.5** | **170, 150, 130** | 1.8 to 2.3 | 4.6, 4.9, 4.4 |
| And afterwards keep only their minimum share | 5.9, 4.9, 4.1 | 220, 161, 267 | 1.6 to 2.6 | 5.6, 5.7, 5.5 |
| The bold row with moved groups and relief | 4.6, 4.2, 2.9 | 774, 174, 190 | 1.7 to 3.4 | 4.9, 4.5, 5.3 |
| A later series: unchanged | 6.1, 3.3 | 1,223, 946 | 1.4 to 2.1 | 2.2, 2.0 |
| The patch, with moved groups and relief | 5.6, 2.2 | 542, 264 | 1.9 to 2.7 | 6.6, 3.8 |

In the bold row, p99 is within 50 ms after 0.4 to 0.7 s, and exceeds it again for about 0.5 s when the first joiners are promoted. The likely cause is that each map makes 2,000 clients fetch it and resend,
while the copies have taken all spare time. Waiting again after each map did not remove that (2.4 s, and over 6.5 s). Waiting without joiner gateways failed in three of three runs: the sole members stayed at 100%, and p99 rose to 0.15 to 2.3 s.

It was not kept, because of what it costs:

- The repair takes 2.5 times as long. Under overload it took 6.2 and 8.4 s instead of 1.9 and 2.0.
- On limited links, the replies to pulls take the joiners' input, which is the bottleneck. In `limited_copy.py --scale 4 --failures 2`, training took 63% of it instead of 54%, and the repair 15.2 s instead of 12.4.
- After one crash it gained nothing: a catch-up of 0 and 6.3 s against 0 and 3.8.

The next step is to use a joiner only on the advice of a sole member whose CPU is saturated, as for shedding, and to promote joiners without a fetch by every client.
