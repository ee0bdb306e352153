# A live server was evicted, and returned to the same load

- **Found by** the run of [256 servers](../many-stalled-sessions.md), and reproduced on one machine by an independent, model-run check of the limits.
- **Symptom.** After the loss of a zone, a server whose link was full was evicted 4 or 5 times for a "persistently slow" link, in up to 90 maps. On separate machines,
  both ends of a link were evicted in turn, and the healthy neighbour of a server that lacked CPU time went first.
- **Cause.** Two rules judged slowness. The older one needed no spare and set no exclusion, so the server was back after 1 s. It exempted a saturated server only if a
  single link carried 4 MiB/s, although all links share the interface. It chose the end of a link without looking at the CPUs.
- **Fix.** That rule is deleted, and lag is a fourth cause in `SlowServerDetector`. Each eviction for slowness excludes the server, and none happens while a vacancy would
  end the exclusion. The sum of a server's links decides on saturation. A lagging path blames the end that waits for a CPU, or else the one with more lagging paths.
  [The design](../eviction-rules.md) has the timeouts.
- **Cost.** Without a spare, a server that has halved the throughput is evicted after about 14 s instead of 3 to 6, and stays out for at least 30 s.
- **Tests.** `SlowServerDetectorTest.KeepsALaggingServerUntilTheThroughputHalves`, `EvictsWithoutASpareOnlyIfTheThroughputHasCollapsed`,
  `EvictsNobodyWhileSubstitutesHoldTheReplicasOfAFailedServer` and `BlamesTheEndOfALaggingLinkThatWaitsForACpu`.
