# A swap that committed after a rollback served old rows

- **Found by:** an independent, model-run check of the control plane, on the default deployment (4 of 6 runs).
- **Symptom:** etcd's leader was partitioned with one server and a spare. The other two servers trained on and stopped, and the other two managers
  returned to disk images. The partitioned server then served its old rows.
- **Cause:** The [pending swap](../configuration-store.md#a-pending-swap) that evicted the two servers committed, and evicted servers were no witnesses.
- **Failed attempt, undone:** If two servers without a crash verdict had not confirmed the map, the former members among them were witnesses. A second
  check still saw old rows in 3 of 10 runs, and in 3 of 4 with a connected worker, because the unconfirmed map reaches the partitioned server, which
  serves it. Most other runs waited even after the two servers had returned, since they have another map of the same version. Seven ordinary restarts
  with two absent machines needed an operator.
- **Fix:** A map that commits after the rollback differs from any other in that no server has it yet. While a map with a new eviction is
  unconfirmed, the managers therefore send it to no server that follows an earlier one. If the confirming members of a range all have an earlier
  epoch, the servers that the map evicts are witnesses. An eviction that a member has adopted needs no further witness, so ordinary restarts with absent
  machines proceed as before. The etcd client already checks the term of each swap's response, so it needed no further continuity check.
- **Cost:** If most etcd members restart between the commit of an eviction and its delivery, the managers wait for the evicted server, as they do if
  they restart just before that commit.
- **What remained,** until a [later fix](late-eviction-after-restart.md): The two servers return with another map of the same or a later version, so they cannot confirm, and the cluster waits. Wiping
  etcd then recovers every push. Doing that by itself would make a manager give up a map for one that does not succeed it. The rule needs a
  member's report of its epoch, so it does not apply if the partitioned members have all restarted too.
- **Tests:** `test_old_images_of_two_managers_serve_no_old_rows_after_a_partition_of_the_third` and
  `StoreRestart.AnEvictionThatCommitsAfterTheRollbackWaitsForTheEvictedServers`.
