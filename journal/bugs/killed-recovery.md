# A killed recovery could not be repeated

- **Found by:** the test that kills each command at each of its steps.
- **Symptom:** `up` was killed while it restarted the nodes of a crashed cluster. The repeat said "already running", and the
  nodes that ran served nothing.
- **Cause:** The record did not tell a node that this recovery had never started from one that had crashed.
- **Fix:** The record says that a recovery has begun. The next `up` stops its cluster in order, and recovers again.
  After a recovery that has not succeeded, `down` exits with 1 unless it takes a checkpoint.
- **Cost:** One more write of processes.json.
- **Test:** tests/cluster/test_interrupted_commands.py: `test_killed_up`; tests/cluster/test_local_model.py:
  `test_down_lets_the_live_servers_save_although_a_range_is_lost`

## In the foreground

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** SIGKILL to an `up` without `--detach`, before it had reported that it serves, lost the whole saved model.
- **Cause:** The servers delete their saved replicas as each range recovers, and the kernel killed them with the launcher.
- **Fix:** At first, the nodes of a recovery outlived the launcher. [A backup](crash-during-recovery.md) has replaced that.
