# Servers overwrote the only map of their files

**Found by** an independent, model-run check of recovery.

**Symptom.** The saved model never returned after etcd was restored to before a `restore`, or after added servers had created a
cluster in a wiped etcd.

**Cause.** A server with an inherited map joined any other cluster, and replaced its configuration file.

**Fix.** It joins only a cluster with a higher restore generation, and first copies the old configuration to
`configuration-THREAD.CLUSTER`. A restored map lists the clusters that it has replaced. If a server shows such a map to the managers
of a replaced cluster, they store it under a new generation, and recover it as after a wipe. If neither cluster has replaced the
other, `status` reports the conflict and no worker connects while that server runs.

A higher generation alone does not switch the managers, because one leftover directory of another deployment would then end a
healthy cluster. The generation is at least the time in seconds, which orders a restore behind those that etcd has lost. With a wrong
clock the old directories cause a conflict instead of joining.

**Cost.** A directory of an unrelated cluster must be emptied before its server can join. New servers that start alone on a wiped
etcd look exactly like a new deployment, and serve an empty model until a saved server connects.

**Tests.** In `test_replaced_clusters.py`: `test_etcd_backup_from_before_a_restore_yields_to_the_restored_cluster`,
`test_saved_servers_keep_their_model_if_new_servers_start_a_cluster_in_a_wiped_etcd` and
`test_servers_keep_the_map_of_a_cluster_that_a_restore_has_replaced`.
