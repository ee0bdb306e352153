# Restarted servers started a second cluster in a wiped etcd

**Found by** the simulator: seed 20334781 on 2883887.

**Symptom.** etcd was wiped while the only server with a map was paused. Two servers that had crashed and a new one formed an empty
cluster, which workers could use until the paused server returned.

**Cause.** With memory durability a crash left nothing that told a server's directory from a new one.

**Fix.** A server writes the empty file `cluster.started` with its first map. While the managers hear a server that found this file, only
a restore starts a cluster, and `status` says why.

Rejected: storing and inheriting the map on every server. That adds a synced write to each failover, and makes a directory without
data conflict with an unrelated cluster. Trusting the workers' maps would let one forgotten worker block a new deployment.

**Cost.** One small write per data directory, for which nothing waits. To start an empty cluster, an operator must now always delete
the data directories as well as etcd's. The simulated operator restores a backup if no machine has a map, in the case that
`rollback_limit.cc` already excluded.

**What remains.** Enough new or emptied servers look exactly like a new deployment: see [bug 16](16-servers-overwrite-their-map.md).

**Tests.** `ForkedHistory.RestartedServersStartNoSecondClusterInAWipedStore`, and
`test_crashed_servers_start_no_empty_cluster_in_a_wiped_etcd_but_take_a_restore`.
