# Pulls with short timeouts starved behind a cut link

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A reader that was cut off from one server, and retried with a timeout of 80 ms, received nothing for 6 s.
- **Cause.** The client probed members only for a request that was 100 ms overdue, and each timeout erased the request before that.
- **Fix.** Cancelling an overdue request also probes its members and polls for a map.
- **Test.** `Gateway.PullsWithShortTimeoutsFindAGateway`.
