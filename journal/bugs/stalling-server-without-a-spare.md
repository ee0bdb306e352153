# Without a spare, a server that stalled all calls stayed for too long

**Found by** the [comparison with 0.4.0](../limits-comparison.md). It was a regression of [the eviction rules](../eviction-rules.md).

**Symptom.** `moving_slow_server.py --packet-limit 8000` had a push p99 of 5.8 s, against 2.6 s.

**Cause.** Without a spare, a slow server got 12 s, and none was evicted while another's exclusion left a vacancy. Only its eviction ends the collapse under retransmissions.

**Fix.** A server whose links lag by 500 ms, while the throughput has halved and requests wait, is evicted once its smoothed lag shows it, after about 2 s. A server that was evicted as slow earlier then returns.

**Result.** 2.6 and 2.8 s, against 5.9 s just before, on one busy machine.

**Tests.** `SlowServerDetectorTest.EvictsWithoutASpareAsSoonAsCallsTakeSeconds` and `AServerThatStallsCallsChangesPositionsWithOneThatWasSlowEarlier`.

**Cost.** A fault that moves between servers causes a copy each time.
