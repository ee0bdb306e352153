# A swap that committed after a rollback served old rows

- **Found by:** an independent, model-run check of the control plane, on the default deployment (4 of 6 runs).
- **Symptom:** etcd's leader was partitioned with one server and a spare. The other two servers trained on and stopped, and the other two managers
  returned to disk images. The partitioned server then served its old rows.
- **Cause:** The [pending swap](configuration-store.md#a-pending-swap) that evicted the two servers committed, and evicted servers were no witnesses.
- **Fix:** If two servers without a crash verdict have not confirmed the map, the former members among them are witnesses. One server cannot serve alone.
- **Cost:** If most etcd members restart during a repair while two servers are silent, the cluster waits for them or for an operator.
- **What remains,** by argument only: the evicted servers have false crash verdicts, or one has continued with a server that the map does not list.
  Waiting for every former member would need an operator whenever one of three machines is down and another restarts.
- **Tests:** `StoreRestart.WaitsForTwoEvictedMembersThatMayHaveContinued`, `test_old_images_of_two_managers_serve_no_old_rows_after_a_partition_of_the_third`.
