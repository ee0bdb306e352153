# A removal took effect, but exited with 1

- **Found by** an independent, model-run check of the core.
- **Symptom.** The `remove --accept-data-loss` command that `status` had printed failed with "the cluster has no server with id".
- **Cause.** The command repeats its request until the map has the result. The next map deletes the record if the server has restarted.
- **Fix.** A manager skips the ids that the map lists as removed earlier.
- **Test.** `ResizeTest.ARepeatedRemovalSucceedsAfterTheRecordIsDeleted`.
