# `restore` does not notice silent servers after etcd was wiped (open)

- **Found by:** an independent, model-run review of the operator's tools.
- **Symptom:** All servers are cut off from the managers, and etcd is wiped. `restore` proceeds without `--assume-stopped`, while those
  servers may still acknowledge the pushes of workers on their side.
- **Cause:** The check probes the servers of the stored map. Without one, the cluster looks like a new one.
- **Tried:** Checking the map of a running manager too. A manager restarts without its map as soon as it notices the wipe, so this changed nothing.
- **Rejected:** Requiring `--assume-stopped` whenever etcd has no map would break every documented restore into a new cluster. A manifest
  has only the servers' names, and may be another cluster's. A fix needs leases on the servers.
- **Test:** tests/cluster/test_replaced_clusters.py: `test_restore_refuses_while_servers_are_silent_after_etcd_was_wiped`, an expected failure.
