# A paused worker delayed the sync() of others by 5 s

- **Found by** an independent, model-run check of the clients.
- **Cause.** `sync()` waits for the commit of each staged fragment. A head reported a connected worker only after 5 s of silence, because a live
  worker whose push waits for another range sends a heartbeat only every second.
- **Fix.** While a `sync()` or a large push waits, the head sends a probe to each silent owner of staged fragments, which its I/O thread answers. After
  about 0.7 s without an answer or a transferred byte, the head reports it (`OwnerProber`). Shorter heartbeats would have added load to every stall.
- **Result.** On real processes, a `sync()` behind a stopped worker took 0.72 to 0.75 s in three runs.
- **Cost.** A worker that is stalled for that long during another's `sync()` is recovered, and sends its pending pushes again.
- **Behind a gateway.** A head cannot probe a worker that has no connection to it, so that still took 5 s. It now sends `kProbeOwner` to the gateway of the
  worker's latest fragment, which probes and reports the worker, also if that has disconnected. A probe that the gateway only relayed was rejected: the head
  cannot see that a slow link still transfers bytes, and would abort large pushes again and again.
- **Not covered.** A worker that dies at the time of a change of that head, or fails behind a gateway at the time of a new epoch, still takes 5 s.
- **Tests.** `Session.APausedWorkerDelaysTheSyncOfAnotherByLessThanTwoSeconds`, `Session.AFailedWorkerBehindAGateway…`, `Session.ASyncFencesNoLiveWorker…` and
  `test_paused_worker_behind_a_gateway_does_not_delay_sync`.
