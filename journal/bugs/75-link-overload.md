# Load on slow links evicted healthy servers

Found by an independent, model-run check of the core: 120 workers saturate links of 50 Mbit/s, and evictions cascade.

**Causes.** Switching off one mechanism at a time isolated them. Each figure is one run of 30 s on a busy machine.

| Switched off | Calls | Evictions |
|---|---|---|
| Nothing | 1 | 30 |
| Evictions for links and slowness | 1,293 | 0 |
| The clients' timeouts | 2,989 | 0 |
| Both, the heads' refusals after a stall, and the replacement of stalled connections | 3,230 | 0 |

1. Clients resent requests that were only queued, after 500 ms and after each refusal of a stalled head. The links then carried duplicates.
2. Silence was measured in whole frames, and the pings of both ends wait behind a link's backlog. A link that delivered bytes all the time was
   therefore silent at one end or both. This showed with 300 workers, or with pushes of 4 MiB.
3. At 20 Mbit/s, TCP's retransmission timeouts do silence a link for over 1 s.

**Fix.** One notion, the backlog of a link that still delivers: see Congestion in docs/architecture.md. Two earlier attempts, which only
lengthened the link timeout under overload, left up to 15 evictions, because they kept causes 1 and 2.

| Load | Calls | Evictions |
|---|---|---|
| 120 workers, 128 KiB, 50 Mbit/s | 3,207 | 0 |
| 300 workers | 3,311 | 0 |
| 16 workers, 4 MiB | 66 | 0 |
| 120 workers, 20 Mbit/s, three runs | 508, 991, 1,028 | 2, 0, 0 |

The two evictions began with a silence of 137 ms at a load average of 143 on 32 cores. The longer timeout for the heartbeats of a congested server
was added after that run.

**A regression, found by an independent, model-run check.** One lossy link under light load also counted as congested, so three servers kept it.
Congestion now needs heavy traffic on a thread at either end. With half of one link's packets dropped for 15 s, three servers completed 13 pushes
before (longest 6.1 s) and 587 after (1.5 s), in one run each. A minimum rate of the link itself was tried first and failed: a link that competes
with 300 clients gets less than a lossy one, and three of four overloads evicted again.

One of twelve overloads on a busy machine also evicted a server for a silence of 533 ms, so a congested server gets three failure timeouts,
and stays congested while it is silent.

**Cost.** A cut link of a congested server stalls its ranges for 5 s instead of 1 s, and a silent congested server for 1.5 s instead of 100 ms.
A busy link with a round trip of over 100 ms also counts as congested. A worker that is cut off from a head, with over 256 KiB in that socket, changes to a
gateway after about 1 s instead of 500 ms. `MapNotice`, `LinkReport` and `LinkPing` each have another field.

**Tests.** `test_saturated_links_evict_no_server`, `LinkBacklogTest`, `CongestedRouterTest`, and the cases on congestion in `failure_detector_test.cc`.
