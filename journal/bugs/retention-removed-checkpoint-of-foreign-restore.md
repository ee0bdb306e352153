# Retention removed a checkpoint that another cluster was restoring

- **Found by** the developer of the holds, by reading.
- **Symptom.** The restore stalled after it had discarded its cluster's model.
- **Cause.** A hold was an entry in the restoring cluster's catalog, which the owner of the files never reads.
- **Fix.** Such a restore first writes a pin file with an expiry time into each periodic checkpoint of the chain. The command or its managers remove it at the end, and the owner after a day.
- **Tests.** `test_retention_keeps_a_checkpoint_while_another_cluster_restores_it`, `test_retention_ignores_a_hold_that_has_expired`.
- **Remaining.** The command warns if it cannot write there. An owner of 0.4.0 ignores the file.
- **Cost.** One listing per server and checkpoint, before and after such a restore.
