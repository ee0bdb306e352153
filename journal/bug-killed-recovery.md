# A killed recovery could not be repeated

- **Found by:** the test that kills each command at each of its steps.
- **Symptom:** `up` was killed while it restarted the nodes of a crashed cluster. The repeat said "already running", and the
  nodes that ran served nothing.
- **Cause:** The record did not tell a node that this recovery had never started from one that had crashed.
- **Fix:** A recovery first clears the recorded processes. The next `up` stops such a partial cluster in order, and recovers again.
  After a recovery that has not succeeded, `down` exits with 1 unless it takes a checkpoint.
- **Cost:** One more write of processes.json.
- **Test:** tests/cluster/test_interrupted_commands.py: `test_killed_up`; tests/cluster/test_local_model.py:
  `test_down_lets_the_live_servers_save_although_a_range_is_lost`
