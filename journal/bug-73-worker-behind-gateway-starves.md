# A worker that was cut off from one server could not finish a slow push

- **Found by** an independent, model-run check of the core.
- **Symptom.** The managers aborted every push of over a second, forever.
- **Cause.** A head took a worker without a connection for dead, although its requests arrived through a gateway. Gateways do not
  relay heartbeats either.
- **Fix.** Relayed requests count as activity. While a push is stalled, the worker sends a commit to each silent head every second.
- **Cost.** If such a worker dies, that head reports its fragments after 5 s instead of at once.
- **Test.** `Gateway.NoManagerRecoversAWorkerWhoseSlowPushReachesAHeadThroughAGateway`.
