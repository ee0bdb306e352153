# 256 servers and 10,000 sessions on separate machines

**Question.** Do they keep training through the loss of a zone, without false evictions? **No.** Before these changes they collapsed without any fault. Now they train steadily and work off
the loss of a zone, but on these machines calls then took up to 72 s, and live servers were evicted 14 times.

## Runs

128 machines with 3 cores ran two servers each, in three zones with one manager each; beyond 256 machines, the tunnel delays the first packet to a peer by up to seconds. 80 machines with 2 cores ran 125 sessions
each, in four processes: 2.56 million TLS connections. A step has 512 rows of 16 values. Each row is one run, and the [hosts](time-at-full-size.md#method) differed. No run's rows were checked: all ended with
thousands of unanswered calls, and `bench-check` reopens those sessions one at a time.

| Code | Step | Failure timeout | Steps per second | Connections | Evictions of live servers |
|---|---|---|---|---|---|
| fd38a19 | Fused, 2,500 due | Default | 14, then under 3 | 90% closed within 20 s | 31 before the first step |
| With 1 to 3 | The same | Default | 1 to 200 | 83% closed within 15 s at one machine | 65 before the first step |
| With 1 to 3, and exponential backoff in TCP | The same | 500 ms | 3 to 220 | Intact for 7 s; 75% closed after 37 s | 9 |
| With 1 to 3 | Pull and push, 1,250 due | 500 ms | About 650, then 250 | Not counted | 8, and 3 after a zone's loss |
| With 1 to 5 | The same | 500 ms | **All, for 28 s**; push p50 118 ms, p99 537 ms | Intact at one machine | 0 until the zone was lost |

The last run had quieter hosts than the one before (a median of 0.1 core stolen, against 0.5), so it does not show how much of the gain is the code's. No change was measured alone.
Its sessions connected in 43 s on the typical machine, and 82 s on the last.

## What amplified the overload

| | Evidence | Change |
|---|---|---|
| 1. An eviction closed all connections of that server, although most last about a second. It returned to 10,000 handshakes. | Workers began with 15% of their connections missing. A returning server's machine received 30,000 packets a second. With 64 servers, 3 of 7 brief evictions were followed within 5 s by one for slowness. | Both ends keep the connection while the server is a former member. The server sends one frame, which ends those that a partition has broken. |
| 2. A stalled push sent a heartbeat to every server each second, which is 11 times the requests of a step every 4 s. | Retransmissions rose tenfold 2.5 s after the first calls, which is when heartbeats start. Some machines did that without them too. | The heartbeats and the heads' timeout of 5 s scale with the [retry budget](retry-budgets.md). |
| 3. The budget followed the number of connected clients, which fell as connections broke. Pacing ended when it was needed. | By reading; polls and scans led the workers' profile. | The count falls by one client per reply. |
| 4. TCP retransmitted every 40 ms without backoff, and a connection was replaced after 1 s without an ACK. A starved server did both for thousands of clients. | One machine retransmitted 28,000 packets a second, and then all workers were busy with handshakes. Backoff alone only delayed that. | Both timeouts scale with the budget, and TCP then backs off. |
| 5. If no request follows a push within 500 ms, the commit went to each range singly. | By counting: 230 requests beside the step's own 90. The fused runs were therefore overloaded from the start, which I first missed. | These requests use range groups. |

Below 4,000 clients the transport's timeouts are as before. **The cost at 10,000:** a lost packet takes 200 ms instead of 40, a connection that a partition has stalled is replaced after 5 s instead of 1,
and the staged push of a silently dead worker is resolved after 25 s instead of 5, unless a `sync()` or checkpoint waits for it.

## The loss of a zone

In the last run, 84 servers and a manager lost power. All 84 were evicted about 1 s later, within 0.3 s of each other.

| Seconds since the loss | Steps per second (1,250 due) | Notes |
|---|---|---|
| 0 to 8 | 40 to 540 | The typical server machine retransmitted up to 8,000 packets a second |
| 8 to 24 | 240 to 970 | The repair completed and was interrupted again by five evictions |
| 24 to 48 | 30 to 270 | All waited for one machine with half its time stolen, whose links lagged |
| 48 to 68 | 570 to 2,130 | The backlog was being worked off when the run ended, with 68% of its steps complete |

**Open.** The survivors take 1.5 times the replicas, and substitutes break up the range groups, so the slowest machine has no reserve. Its two servers were evicted eight times, mostly for "a persistently slow link",
and each return made every worker resend. There was no spare to replace them. Whether a cluster with a reserve stays within 2 s is not measured.
