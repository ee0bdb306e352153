# `restore` did not notice silent servers after etcd was wiped

- **Found by:** an independent, model-run review of the operator's tools.
- **Symptom:** All servers are cut off from the managers, and etcd is wiped. `restore` proceeded without `--assume-stopped`, while those
  servers could still acknowledge the pushes of workers on their side. A rollback of etcd to a map of earlier servers had the same effect.
- **Cause:** The check probed only the servers of the stored map. Without one, the cluster looked like a new one.
- **Fix:** A manifest records the managers' addresses, the map's identity and its live servers. If the restore shares a manager address with
  it, and etcd has an older map or none, each of those servers must refuse connections. One per range does not suffice here, because the
  chains may have changed since the checkpoint.
- **Tried:** Checking the map of a running manager too. A manager restarts without its map as soon as it notices the wipe, so this changed nothing.
- **Cost:** The manifest of format version 3, which is unreleased, grew by a field, so those of earlier version 3 builds do not decode. A copy
  into an isolated deployment with the same manager addresses needs `--assume-stopped` if the original servers' addresses are silent there.
- **What remains:** The checkpoint lists no silent server if all were replaced since, or if another deployment or an earlier release wrote it.
  Then nothing that `restore` can reach differs from a run in which those servers never existed. That run is the documented restore into a new
  cluster, or the upgrade from 0.1.0, and must proceed. Only a lease would stop the old servers: see [bug 15](15-old-server-undoes-restore.md).
- **Why no check can close it:** Run A takes a checkpoint, kills its servers, and wipes etcd. Run B first moves the ranges to new servers, which are then
  cut off. `restore` sees the same checkpoint, empty managers and refused addresses in both. Only etcd and the servers' own directories ever named the new
  servers, and no reachable process has those. So `restore` refuses both or neither.
- **Second attempt:** It refused both: `--assume-stopped` was required whenever etcd lacked the checkpoint's map. The expected failure passed, and run A,
  `test_crashed_servers_start_no_empty_cluster_in_a_wiped_etcd_but_take_a_restore`, failed. Run A is also 0.2.0's documented restore into a new cluster on the same machines.
  Every recovery script would then carry the flag, which also skips the checks for known silent servers. The change was not kept.
- **Tests:** In tests/cluster/test_replaced_clusters.py: `test_restore_refuses_while_servers_are_silent_after_etcd_was_wiped`,
  `test_restore_into_a_wiped_etcd_needs_the_exit_of_every_server_of_the_checkpoint` and
  `test_restore_refuses_while_servers_are_silent_that_a_rolled_back_etcd_does_not_list`. The rest is the expected failure
  `test_restore_into_a_wiped_etcd_refuses_while_servers_newer_than_the_checkpoint_are_silent`.
