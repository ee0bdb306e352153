# `stop` reported a save without stopping a server

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** Right after the managers' start, `stop` printed "saved the model and stopped" while all servers ran.
- **Cause:** A manager without a map lists no server and no range, so both checks passed on empty lists.
- **Fix:** `stop` waits for a map with ranges, and lists the running servers again on every poll. It trusts a map without
  running servers only if etcd confirms it or the command saw servers stop.
- **Later find:** a manager that had just resumed from a pause still listed the servers of an earlier stop. Such an answer
  must now hold for 50 polls, so a repeated `stop` takes 5 s.
- **Cost:** `stop` fails on a cluster that has never had a map.
- **Test:** tests/cluster/test_command_outcomes.py: `test_stop_fails_while_the_managers_know_no_server`
