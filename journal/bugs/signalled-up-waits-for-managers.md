# A signalled `up` waited for the managers until SIGKILL

- **Found by:** an independent, model-run check of this release's fixes.
- **Symptom:** With two dead etcd members and a dead server, SIGTERM to `up` saved nothing.
- **Cause:** After etcd's restart the managers waited for the dead server, so the final checkpoint never began.
- **Fix:** Crashed servers are restarted together with etcd. If the launcher's final checkpoint makes no progress for 8 s,
  the servers save their replicas instead.
- **Cost:** None.
- **Test:** tests/cluster/test_local_model.py: `test_signalled_up_saves_after_crashes_of_etcd_and_of_a_server`
