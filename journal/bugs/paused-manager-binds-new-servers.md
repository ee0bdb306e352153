# A manager that was paused during a restore gave new servers the replaced map

- **Found by** the simulator, and reproduced with real processes.
- **Symptom.** The new servers logged "a restore has replaced cluster …; restart that server", and `restore` kept waiting for them.
- **Cause.** A manager withheld a first map only after a call to etcd had failed. After a pause, its last call had succeeded.
- **Fix.** That call must also have begun within 1.5 s, whereas a restore waits 5 s for a silent manager. The rule now covers
  processes with an inherited map too.
- **What remains.** A pause that also stops the manager's monotonic clock has the old effect, and needs a restart of those servers.
- **Cost.** Without etcd, a restarted server keeps its inherited map. It could not be admitted anyway.
- **Tests.** `test_replaced_clusters.py::test_manager_that_was_paused_during_a_restore_gives_new_servers_no_map` and
  `ManagerNodeTest.SendsANewProcessNoMapAfterAPauseUntilItHasReadTheStore`.
