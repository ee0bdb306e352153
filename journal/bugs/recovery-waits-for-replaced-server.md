# A recovery waited for a server of a replaced cluster

- **Found by:** the simulator, with seed 110032837 on 6495616.
- **Symptom:** After a restore and a rollback of etcd, the managers waited without end for two running servers to confirm the map.
- **Cause:** Both followed the replaced cluster, but the new managers had registered them from delayed heartbeats that preceded their first
  map. The new cluster thus listed two servers whose heartbeats it discarded, and a recovery made them witnesses.
- **Fix:** A thread that has adopted a map of a replaced cluster has had none of this one, and never adopts one. While a manager hears it, it needs
  to give no promise. The server's other threads, and one other witness, must still confirm.
- **The registration:** With seed 120132438, such a server became a joiner, and a rebuild from an old disk waited for its log. Its first heartbeat
  had been queued for 3 s on a connection that was not yet open. A server now sends its latest heartbeat directly behind such a one, and a manager
  admits no server that it knows to follow a replaced cluster.
- **What remains:** If the later heartbeat is delayed, the server is still registered. A rebuild may then need its restart, which the managers' logs advise.
- **Cost:** None.
- **Tests:** `RestoredManagerNodeTest.ARecoveryOmitsAListedServerThatFollowsTheReplacedCluster` and
  `RestoredManagerNodeTest.AdmitsNoServerWhoseLaterHeartbeatHasTheReplacedCluster`.
