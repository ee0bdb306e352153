# A late eviction passed after a restart, or blocked the recovery

Both remained after the fix of [a pending swap](pending-swap-serves-old-rows.md), and were found by independent, model-run checks of the control plane.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| If the partitioned member had restarted too, it served old rows. | Only a live member reports the epoch that it has adopted. | A map whose own version evicts a member is also withheld from servers with an inherited map. The evicted servers are witnesses unless a member's directory has that version. | `StoreRestart.AnEvictionThatCommitsAfterTheRollbackWaitsAlsoIfTheRemainingMemberHasRestarted` |
| The current servers could never confirm the stored map, until an operator wiped etcd. | Their maps continue from its predecessor. | While no listed server follows the unconfirmed map, the managers store such a server's map instead, and recover it as after a wipe. | `test_old_images_of_two_managers_serve_no_old_rows_after_a_partition_of_the_third` |

Only the last version can have been pending, so the map's ages exempt older evictions. Without that, a power loss would wait for a server that had died days earlier.

**Cost.** If the servers and managers lose power between the commit of an eviction and its write to a member's disk, the recovery waits for the evicted server.
