# A recovery waited for a server of a replaced cluster

- **Found by:** the simulator, with seed 110032837 on 6495616.
- **Symptom:** After a restore and a rollback of etcd, the managers waited without end for two running servers to confirm the map.
- **Cause:** Both had started during the restore. The new managers registered them from their first heartbeats, while a map of the replaced cluster
  was on its way to them. The new cluster thus listed two servers whose heartbeats it discarded, and a recovery made them witnesses.
- **Fix:** A thread that has adopted a map of a replaced cluster has had none of this one, and never adopts one. While a manager hears it, it needs
  to give no promise. The server's other threads, and one other witness, must still confirm.
- **Cost:** None.
- **Test:** `RestoredManagerNodeTest.ARecoveryOmitsAListedServerThatFollowsTheReplacedCluster`.
