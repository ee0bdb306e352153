# 256 servers with a reserve, through the loss of a zone

**Question.** Do 256 servers with a reserve keep 10,000 sessions through the loss of a zone, with no call over 2 s and no live server evicted, and are the rows right afterwards?
One machine cannot answer it: the sessions need 2.6 million connections, and their servers about 100 cores.

**Not within 2 s.** The cluster no longer collapses: 94% of the steps completed, and no live server was evicted during the training. But the loss delayed calls by 3.6 s on the typical worker machine,
and 11 of the 56 had calls of over 10 s. **The rows are again unchecked,** and the final code was not measured: see [below](#what-was-not-measured).

## Runs

The step is that of [many-stalled-sessions.md](many-stalled-sessions.md): a push and a pull of 512 rows of 16 values every 8 s, so 1,250 are due per second, with `coalesce = true` and 20 million rows.
The **reserve** is 128 spares and a fourth zone: 192 machines with 3 cores ran two servers each, and the lost zone had 64 servers, 32 spares and a manager. Up to 60 machines with 3 cores ran the sessions, with 66,000 connections each.
Each row is one run, on other [hosts](time-at-full-size.md#method).

| Code | Cluster; failure timeout | Before the loss | After it | Live servers evicted |
|---|---|---|---|---|
| 1744d7e5 | 2 spares, three zones; default | About half of the steps at one machine, up to 14 s late | No better | Over 30 before the loss, 22 or more of them without load |
| With changes 1 to 3 | The reserve; 500 ms | All steps; p50 50 ms, p99 210 ms at best. One worker machine collapsed | **A collapse:** 70 to 130 steps a second until the end | 4 during the training |
| 2da8aaf5 with changes 1 to 5 | The same, without the 4 slowest worker machines | 1,246 steps a second; push p50 207 ms, p99 3,763 ms | The typical machine caught up within 8 s | None during the training; 2 before and 2 after it, as slow |

The last row also has [paced links](link-pacing.md), the retransmission timeout of 200 ms and the new [eviction rules](eviction-rules.md), but no shedding. Its hosts were noisier than those of the second row (9% stolen from the typical server, against 1%).
No change was measured alone.

## Where the time goes, in the last run

The zone lost power at 36 s of 56. Shares are in % of the cores: computing / kernel / other / disk / stolen / idle.

| Phase | Limit, s | How it is counted | 50% | 90% | Last | Servers to 90% | Workers to 90% | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Start | | Not counted | 3.3 | 3.3 | 3.3 | 0 / 0 / 11 / 0 / 7 / 81 | 0 / 0 / 9 / 0 / 4 / 87 | No tail |
| Preload | 0.2 | 15 MB into each of two servers at 140 MB/s | 3.3 | 4.9 | 8.9 | 4 / 4 / 18 / 0 / 16 / 58 | 6 / 4 / 24 / 0 / 9 / 57 | Not determined |
| Connect | 11 | 69,000 handshakes on 3 cores, at 2,000 a second each | 58.9 | 71.7 | 88.9 | 7 / 6 / 22 / 0 / 15 / 50 | 21 / 9 / 29 / 0 / 16 / 26 | In other runs, slow worker machines |
| Failover | 0.6 | The failure timeout and one call | 3.5 | 25.5 | 25.8 | 6 / 6 / 29 / 0 / 14 / 45 | 13 / 8 / 34 / 0 / 13 / 32 | The evictions took 0.7 to 1.3 s. Then saturated worker machines, whose calls were still pending at the end |
| Repair (192 copies) | 1.9 | The timeout, the wait for a former member and 5 MB | 2.2 | 2.5 | 7.3 | 6 / 5 / 28 / 0 / 13 / 48 | 19 / 8 / 36 / 0 / 14 / 23 | Not determined |

| Pushes (limit: 6 ms), with those still pending at the end | Per second | p50 | p99 | Longest | Over 2 s | Stolen from the typical; the worst server, % |
|---|---|---|---|---|---|---|
| Whole run | 1,200 | 252 | 20,397 | 41,853 | 5,793 of 67,000 | 9; 69 |
| Before the loss | 1,246 | 207 | 3,763 | 41,853 | 641 | 9; 69 |
| The 2 s after it | 1,214 | 2,279 | 24,759 | 25,694 | 1,673 | 7; 71 |
| Repair | 1,224 | 1,909 | 22,718 | 23,624 | 3,049 | 8; 63 |
| Afterwards | 1,063 | 305 | 17,358 | 18,524 | 526 | 9; 69 |

## What amplified the overload

With the reserve, the servers stayed half idle, and **the workers' machines** collapsed. In the second run, the typical one retransmitted 14,000 to 30,000 packets a second after the loss, and received about 11,000.

| | Evidence | Change |
|---|---|---|
| 1. Adopting a map took time in ranges times spares. | 0.6 ms with 2 spares and 2.4 ms with 128, in a microbenchmark. A repair makes six versions a second. | A client with one connection per server visits each spare once. |
| 2. Each announced version and each poll fetched all changes since the client's version, which is up to the whole map of 80 KB. | In the first run, the typical worker machine received about seven maps' worth per session, and the slowest over 100 MB/s. | Fetches and polls are 200 ms plus the client's latency apart (`MapFetcher`). |
| 3. A new map resent each request singly. | By counting: 221 writes instead of about 110. | The resent requests use range groups. |
| 4. A request that was refused for its epoch was repeated after 100 ms, before the map had arrived. An overdue one was duplicated after 0.9 s. | By counting: up to 220 packets a second and more per stalled session, whose steps need 25. | A client sends 12 such duplicates a second, times the ranges per server (`RetryQuota`). |
| 5. Each answered probe permitted another, up to every server. | By reading. | Probes have the same quota. |

Changes 3 to 5 apply from 4,000 clients on, and 2 above 2,000. The figures are for 10,000. **The cost there:** a second map within 200 ms waits, and a client that has lost the replies of more than four servers, without a new map, repeats only 12 requests a second.
[retry-budgets.md](retry-budgets.md) rejected such a quota, because it is never used up with four servers. With 256 it is.

`bench-check` now reopens only 16 sessions with unanswered pushes. It fences the others over shared connections, because a reopened one needs a handshake with every server.

## What stands in the way

- **The failover doubles the workers' work, and their machines have no such reserve.** Each of a machine's 179 sessions finds its map outdated at its next step, fetches and adopts the new one, and sends the step again. For 3 s, the typical machine's sessions used 1 core instead of 0.4, it received
  18,000 packets a second instead of 10,000, and half a core was stolen. Machines that were slow anyway then retransmitted over 20,000 packets a second, and did not recover. One did that before the loss. Fewer sessions per machine were not tried.
- **Idle connections time out.** In 200 s without training, a worker machine lost 30,000 of its 66,000 connections to TCP's keepalive, and its transmit queue of 2,000 packets dropped 161,000. The likely cause is that Linux fires distant timers in batches.
  The sessions then reconnect during their steps. Varying the interval of the probes from 4 to 10 s **did not cure it:** the typical machine still lost 7,800 within 90 s or so of connecting.
- **A rebalancing follows the repair.** The spares came unevenly from the three zones, so 18 s later the managers split the 256 ranges into 324, in 18 maps. Steps fell to 20 to 50% for 2 s.

## What was not measured

The check of the last run's rows did not end within the 30 s that it was given. Three attempts with the final code, which adds shedding, never began to train. In two, worker machines that had become slow (40 to 54% stolen in the one examined) had not connected
within the 135 or 170 s allowed. The other was a mistake of the driver script. A lower load was therefore not tried either. During the last attempt's handshakes, six live servers were replaced as slow, and two evicted for 515 and 633 ms of silence.
