# A server that outlived a restore revived its cluster

**Found by** independent, model-run checks of the tools and of users' reports.

**Symptom.** After a restore, a restarted manager served the replaced cluster's rows or repeated its drops. The old servers also
kept acknowledging a surviving worker's pushes.

**Cause.** A manager adopted a map and a registry from any server before it had read etcd, and compared versions across clusters.

**Fix.** A manager handles no heartbeat before its first read, and its first map always comes from etcd. Maps carry a restore
generation, and registry updates name their cluster. A manager tells a live server of a lower generation to refuse clients with
`kWrongCluster` for good.

**Cost.** A manager that starts while etcd has no quorum knows no map, so `status` prefers another manager, and `chainps stop` needs
one that has read etcd. Old servers that reach no manager still serve a worker that reaches none either. Preventing that needs a
lease, and would stop training whenever the managers are down. `test_replaced_servers_that_reach_no_manager_serve_no_worker` shows it.

**Tests.** `test_replaced_clusters.py::test_servers_that_outlive_a_restore_serve_no_worker_and_convert_no_manager`,
`ManagerNodeTest.TakesNoMapFromAServerBeforeItHasReadTheStore`.
