# A briefly full disk at a job's end killed the servers unsaved

**Found by** an independent, model-run check of `chainps run`.

**Symptom.** The run directory was full for 12 s around the workers' exit. No server saved, and the model was lost. Separately, a checkpoint that a worker
saved on SIGTERM was missing from the run's list, so that a rollback went past it.

**Cause.** The last copy of the checkpoint list preceded the servers' stop. Its exception ended the task, whose children get SIGKILL. To spare the grace
period, the copy was skipped after a signal.

**Fix.** The task first asks its servers to stop, and copies the list while they save, also after a signal. The destructor of `HostNodes` waits for the saves,
so no exception can skip them. A failed write of the task's record no longer skips the wait for the other tasks.

**Tests.** `cluster/test_run_interruptions.py`.

**Cost.** None.
