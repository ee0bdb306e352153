# The event loop and its connections

## Problem

A server holds 2,000 mostly idle client connections, each with one frame of 8.5 KiB or 300 B at a time, and a few chain
links that carry all of that traffic again. The kernel's cost per message dominates. The loop must add little to it,
keep iterations short, and report a close exactly enough for managers to confirm a crash from it.

## Method

A forwarding load with no parameter-server logic, over loopback. The measured process is pinned to one core. It
receives requests on 2,000 connections, sends each twice to an echo process over one chain link, then replies with one
write. A pair is an 8.5 KiB request with a 64 B reply plus a 304 B request with an 8.5 KiB reply; 512 requests are in
flight. Variants ran alternately for three rounds of 0.7 s. The machine, a 32-core AMD EPYC VM, was oversubscribed by
other work, so compare within a round, and take differences under about 10% as noise.

## Each choice, removed alone

| Variant | CPU µs per pair, by round | Conclusion |
|---|---|---|
| As committed | 29.5, 52.3, 44.2 | An iteration takes 0.4-0.8 ms. |
| One write per frame on the link | 66.3, 90.6, 86.1 | Batching halves the cost. |
| Copy each received frame | 37.1, 52.3, 46.4 | A small gain at most. |
| Read until EAGAIN | 28.9, 55.4, 43.6 | Within noise. |
| One iovec per frame | 29.6, 56.2, 41.1 | Within noise. |
| No priority for the link | 44.3, 57.3, 41.8 | Inconclusive for CPU time. Priority exists to bound the link's delay. |
| 128 events per iteration instead of 32 | 35.8, 42.2, 43.6 | No consistent gain, and an iteration takes 2.2-2.7 ms. |
| BBR instead of CUBIC | 32.4, 57.2, 43.7 | An earlier series, with 128 events, had BBR 11-14% dearer in each round. |
| Reno instead of CUBIC | 28.8, 49.3, 41.7 | As cheap, so it is used where CUBIC is not permitted. |
| TLS | 58.6, 85.1, 80.0 | About 33 µs more per pair. |

At 10,000 pairs a second, open loop, batches are small and a pair costs 66-81 µs (92-95 with TLS).

With 4 MB frames, pooling large blocks by power-of-two size lowered a pair from 15.3, 10.0 and 11.7 ms to 7.3, 5.6 and
5.6 ms, and peak memory from 86-113 MB to 52-59 MB.

A profile with 128 events per iteration put 95% of the time in the kernel: 74% in sends, which on loopback include the
receiver's TCP processing and its wake-up (18%), 12% in receives and 4% in epoll. Further gains therefore need fewer
messages, not a faster loop. io_uring was not tried.

## Wrong guesses

- **Larger batches are cheaper.** The first version took 128 events per iteration. Its iterations were four times as
  long for the same CPU time.
- **`SSL_has_pending` tells when to stop reading.** OpenSSL completes a partial record without reading ahead, so nothing
  is pending afterwards although the socket is full. `ss` showed 1 MB waiting on a link that was read at 96 KiB per
  iteration. Continuing until a short socket read lowered a pair from 78.8, 97.2 and 90.7 µs to the figures above.

## Decisions

- **Chain links.** epoll rotates through ready descriptors, so a link could wait behind 2,000 clients. When an iteration
  leaves events unhandled, the loop reads every link without asking epoll. An iteration that keeps up pays nothing.
- **Timers.** An intrusive red-black tree and one timerfd, which is only ever moved earlier. Re-arming one of 4,000
  timers takes 270 ns, and a 300 µs timer fires 36 µs late at the median. A heap with lazy deletion was rejected: a
  timer that alternates between 1 ms and several seconds leaves a stale entry each time.
- **Close reasons.** Sockets abort with RST unless closed on purpose. Linux reports a socket error once, so after a
  failed send a reset reads like FIN; the socket remembers the error. FIN during a handshake is not an orderly close.
- **Authentication.** An HMAC challenge-response, followed by TLS 1.3 with a key derived from it where encryption is
  required. Accepting a connection costs 55-85 µs of CPU time, or 260-370 µs with TLS; 2,000 connections open in
  0.2-0.3 s, or 0.7-0.9 s. Handshakes run on the listener's own threads, so they never lengthen an iteration of a
  server's loop. There is one per loop, up to eight. On an overloaded machine, 2,000 TLS connections opened in 1.9-2.2 s
  with one thread and in 1.1-1.3 s with four.
- **What counts as local.** A tunnel or a container's port proxy looks like loopback at both ends. Both ends therefore
  authenticate the socket addresses that they see, and use TLS if these differ.

## Timed polling under load

The first assembled cluster completed only 61-75% of the standard load, although its servers showed 70% CPU.
A profile put 20% of the servers' time in waking the
receiver of each message. Single 4 s runs of the standard shape with a tenth of the rows, on a busy machine:

| Variant | Steps completed | Server / worker CPU per pair |
|---|---|---|
| Block in epoll | 82% | 92 / 75 us |
| Clear `TCP_QUICKACK` before each read | 80% | 91 / 71 us |
| Sleep 250 us before blocking (kept) | 100% | 71 / 62 us |
| Both | 100% | 71 / 58 us |
| Both, with 500 us | 100% | 71 / 58 us |

The loop sleeps [only while it is busy](#when-to-poll), so a lone client waits for no timer.

## Priority for chain links made the ring unstable

Even then the median push took 40 ms at 75% server CPU. Two guesses were wrong: delayed acknowledgements (at half the
load the median was 2.7 ms), and softirq time missing from the CPU figure (a saturated bare chain shows 97%).

The cause was the input budget: 2 MiB per chain link against 32 client events. A server with a backlog as a tail barely
read its own clients, so the tails of its ranges idled, and then sent it more. Rybko and Stolyar described this for
queueing networks with a cycle: priority for later stages is unstable below full utilization. Single 4 s runs with 2,000
workers at 10,000 pairs/s per server, on a quiet machine:

| Link budget, client events | Push p50 / p99 |
|---|---|
| 2 MiB, 32 | 36 / 49 ms |
| 256 KiB, 128 (kept) | 2.8 / 7.0 ms |

## When to poll

The loop polled after any wait that returned four events, if it had 40 sockets. Both numbers turned out wrong.

**A busy loop on every core** let only 54 to 76% of standard.toml's steps complete. Each server thread ran for 28% of the time and was
runnable for 55%, as if three shared a core. Fewer links per thread had made four events rare, so threads blocked in epoll, and without
an idle core Linux places a woken thread near its waker. A timer wakes a thread where it slept.

| Rule, in single runs of 2 s | Steps | Push p99 |
|---|---|---|
| Also poll after an iteration of 125 us | 79% | 613 ms |
| Poll after any event | 100% | 60 ms |

**32 workers in a closed loop** reached the 40 sockets, and left the servers a third idle. Alternating within one run, sleeping
20 us instead of 250 gave 1.53 times the throughput, and never sleeping 1.75 times.

So a loop now polls if it has 160 sockets and two events within 2 ms. At the standard load, a sleep of 20 us lowered push p50 from 3.5 to
2.2 ms, left p99 at 5 ms, and cost 29% more CPU time (two runs each), so the interval stays.
