# A worker that was cut off from one server could not finish a slow push, or connect

- **Found by** an independent, model-run check of the core.
- **Symptom.** The managers aborted every push of over a second, forever.
- **Cause.** A head took a worker without a connection for dead, although its requests arrived through a gateway. Gateways do not
  relay heartbeats either.
- **Fix.** Relayed requests count as activity. While a push is stalled, the worker sends a commit to each silent head every second.
- **Cost.** If such a worker dies, that head reports its fragments after 5 s instead of at once.
- **Connecting.** An anonymous worker needs a new owner number if a higher one closes before its own has reached every range. Each
  attempt took half a second to find the cut again, so five closes a second starved it. An attempt now inherits the silent peers.
  A worker whose round trips alone outlast the interval between closes starved too. From the second attempt on, the manager
  therefore creates the worker's records as it issues the number, with a `FENCE` of round 0. That costs one request per range.
- **Tests.** `Gateway.NoManagerRecoversAWorkerWhoseSlowPushReachesAHeadThroughAGateway`,
  `Gateway.AnAnonymousWorkerConnectsThroughItWhileOthersConnectAndClose`,
  `Gateway.ADistantAnonymousWorkerConnectsWhileOthersConnectAndClose`.
