# A paused manager undid a restore

**Found by** independent, model-run checks of the tools and of users' reports.

**Symptom.** One manager was paused during `chainps restore`. When it resumed, a restored table was dropped again with its
acknowledged pushes, or the old map returned to etcd and no worker could connect.

**Cause.** `restore` took a silent manager for a suspended one. That manager then saw a rollback, and wrote its memory back.

**Fix.** etcd holds a generation token, which a restore replaces. Every read and write of a manager is a transaction that
compares the token that the manager first saw. On another token it discards its state and starts again. A missing token is a
wipe: one running manager stores its map and a new token in one transaction, so no token ever returns.

A later check found that a wipe of etcd opened a half-loaded cluster to workers. A restored cluster now opens only once the
registry, which the servers keep too, has the owner number that ends the restore. `restore` returns once they have stored it.

**Cost.** One more comparison per call. After a wipe the managers close their connections once.

**Tests.** `test_replaced_clusters.py::test_manager_that_was_paused_during_a_restore_writes_nothing_back`, `RestoredManagerNodeTest.*`,
`test_replaced_clusters.py::test_finished_restore_survives_an_immediate_power_loss_with_etcd`.
