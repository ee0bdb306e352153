# Restores stalled after they had discarded the model

**Found by** an independent, model-run check of the backup tools.

**Symptom.** A rollback never finished with unequal zones, after 3 s of 403 responses, or when it waited for a drained server. `--skip-data` could not be repeated.

**Cause.** The memory check assumed even shares, a server forgot an unreadable file for good, the size came from the cluster file, and the repeat took a
checkpoint of the unfinished cluster.

**Fix.** The check runs `create_initial_map` on the servers that will serve. A load lists its files again with a growing delay, and gives up only on damaged ones.
A cluster that still runs keeps the size of its ring. A repeat uses the first rollback's checkpoint of the queues.

**Tests.** `cluster/test_restore_completion.py`.

**Cost.** A cluster whose smallest zone cannot hold the model refuses the restore, until that zone has more servers.
