# A swap that committed after a rollback served old rows

- **Found by:** an independent, model-run check of the control plane, on the default deployment (4 of 6 runs).
- **Symptom:** etcd's leader was partitioned with one server and a spare. The other two servers trained on and stopped, and the other two managers
  returned to disk images. The partitioned server then served its old rows.
- **Cause:** The [pending swap](configuration-store.md#a-pending-swap) that evicted the two servers committed, and evicted servers were no witnesses.
- **Failed attempt, undone:** If two servers without a crash verdict had not confirmed the map, the former members among them were witnesses. A second
  check still saw old rows in 3 of 10 runs, and in 3 of 4 with a connected worker, because the unconfirmed map reaches the partitioned server, which
  serves it. Most other runs waited even after the two servers had returned, since they have another map of the same version. Seven ordinary restarts
  with two absent machines needed an operator.
- **Untried:** Send no server an unconfirmed map, and check etcd's continuity before adopting the result of a swap, together with that rule.
- **Test:** `test_old_images_of_two_managers_serve_no_old_rows_after_a_partition_of_the_third` is an expected failure.
