# A late request made an increment lose pushes

**Found by** an independent, model-run check of the backup tools.

**Symptom.** A proxy delivered the first request of a checkpoint after that had been saved without the server. The next increment lacked four pushes in 704 of 2,000 rows.

**Cause.** A task marked its replicas' current state as that of the checkpoint when it started, assuming that the cut came later.

**Fix.** That mark has a provisional name until the task receives `kStop`, which a coordinator sends only to tasks that answered before the cut.
A mark in the range's log would do the same, but needs a new operation, which a cluster cannot replicate during an upgrade.

**Tests.** `CheckpointRequestTest.ALateFirstRequestHidesNoPushFromAnIncrement`.

**Cost.** None measured; nothing changes on the data path.
