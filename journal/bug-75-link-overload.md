# Load on slow links evicts healthy servers (open)

Found by an independent, model-run check of the core: 120 workers saturate links of 50 Mbit/s, and evictions cascade.

**Cause.** TCP's retransmission timeouts silence a chain link for over 1 s, which the managers take for a cut. At the first
eviction all twelve links had been silent for 0.5 to 1.3 s, with pings pending for 1.1 to 1.9 s. The copies then add load.

**Attempts.** Both multiplied the link timeout by ten under overload. Unchanged, one run of 30 s had 21 evictions.

| Overload means | Evictions in each run |
|---|---|
| Most links that are heard lag by 200 ms | 5, 15, 9 (the last in 15 s) |
| Over a quarter of the links deliver frames both ways while a ping waits 200 ms longer than that | 0, 1, 7 |

Neither was kept. The rule for slow servers also evicted, and the run without evictions still had a call of 29 s, so the links carry
little useful traffic. Clients that resend large requests while the originals are queued are the next suspect.

**Test.** `test_saturated_links_evict_no_server`, which is expected to fail.
