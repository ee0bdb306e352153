# Failover under packet loss

## Problem

On [separate machines](separate-machines.md) with 1% packet loss, the history check failed `bounded_delay`, and a power
loss was followed 1.1 s later by the eviction of a healthy server for a "broken" link. The failed server itself was
evicted after 0.55 s, so detection was not the cause.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Linux repeats a lost SYN after 1 s. | The link was silent for 1 s. | Repeat it on a new socket after 200 ms. The false eviction recurred. |
| The acceptor sent its Hello first. If the third packet of TCP's handshake is lost, both ends then wait 1 s. | By reading; a test reproduces it with `TCP_DEFER_ACCEPT`. | Both ends send their Hello at once, which also saves a round trip. |
| A call is 128 packets on 64 connections, so most calls lose one, and only a timeout of at least 200 ms recovers it. | The median call took 305 ms. | `TCP_RTO_MIN_US` of 40 ms (Linux 6.15), and `TCP_THIN_LINEAR_TIMEOUTS`. |
| A request waited for the handshake of its range's new connection. | By reading. | It uses another connection to that server until the new one is open. |
| Managers fenced live workers. A deposed head reported all as silent, and a new head those that had not yet connected. | Pushes, but hardly any pulls, were slow in waves for up to 8 s after a failover. | Ignore reports from an outdated map, and while the manager is cut off. A new head waits 5 s. |
| A server that returned from a partition kept connections that the clients had closed, and later sent replies there. | Calls took multiples of the client's timeout, but only after such a server had joined. | A server closes its client connections when it learns of its eviction. |
| A close that outlasted a partition made Linux cache a long round trip, from which it derives a new connection's first timeout. | `ip tcp_metrics` showed up to 560 ms between servers. | The kernel abandons a close after 500 ms. No entry reached 100 ms afterwards. |

A longer timeout for a link that has never opened was the first idea. It would have hidden the stall, and was not built.

## Measurements

The full message rate of small_messages.toml with a hundredth of its rows, so that copies are short. Every machine delayed
its packets by 5 to 10 ms and lost 1%. The faults were a power loss, then partitions of a server, of a server with a
manager, and of two servers; the first run had seven such faults. Each row is one run, and includes the changes above it.
None evicted a healthy server.

| Change | Calls away from faults, p50 / p99 / max (ms) | Longest call: bench, history (ms) | History check |
|---|---|---|---|
| Both send Hello; linear timeouts | 305 / 1,121 / 2,153 | 3,096, 2,057 | Failed |
| 40 ms timeout; no request waits for a handshake | 167 / 605 / 2,902 | 4,939, 2,551 | Failed |
| No fencing of live workers | 181 / 340 / 1,089 | 2,223, 2,013 | Failed |
| Closes abandoned after 500 ms | 176 / 356 / 1,353 | 9,613, 2,313 | Failed |
| An evicted server closes its connections | 182 / 316 / 508 | 1,513, 1,718 | Passed |

Every failure was of `bounded_delay` alone. The cached round trips were a wrong guess for the clients' long calls.
Abandoning the closes left many more half-open connections, and so exposed the real cause.

Without loss, the shorter timeout raised the retransmissions of an overloaded server from at most 42 to 390 a second, of
about 30,000 packets.

## Limits

- Steps fall behind at 1% loss: about half complete, because a push and a pull together take 360 ms.
- When the etcd leader was cut off together with a server, the eviction took up to 1.42 s, and the stalled calls ended
  about 0.5 s later. With packet loss, that combination can still exceed 2 s.
- Kernels before 6.15 keep the 200 ms timeout, which only the first row measures.
