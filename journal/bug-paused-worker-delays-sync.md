# A paused worker delayed the sync() of others by 5 s

- **Found by** an independent, model-run check of the clients.
- **Cause.** `sync()` waits for the commit of each staged fragment. A head reported a connected worker only after 5 s of silence, because a live
  worker whose push waits for another range sends a heartbeat only every second.
- **Fix.** While a `sync()` or a large push waits, the head sends a probe to each silent owner of staged fragments, which its I/O thread answers. After
  about 0.7 s without an answer or a transferred byte, the head reports it (`OwnerProber`). Shorter heartbeats would have added load to every stall.
- **Result.** On real processes, a `sync()` behind a stopped worker took 0.72 to 0.75 s in three runs.
- **Cost.** A worker that is stalled for that long during another's `sync()` is recovered, and sends its pending pushes again.
- **Not covered.** A paused worker without a connection to the head's thread, which it reached through a gateway, still takes 5 s. So does a worker that
  dies at the time of a change of that head.
- **Tests.** `Session.APausedWorkerDelaysTheSyncOfAnotherByLessThanTwoSeconds` and `Session.ASyncFencesNoLiveWorkerThatWaitsForAnotherRange`.
