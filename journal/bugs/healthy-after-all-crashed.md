# `status` was healthy right after all servers had crashed

- **Found by:** a model-run check, as a lead; reproduced on a local cluster, for 0.4 s.
- **Cause:** A manager that hears no server gives no immediate crash verdict, and the status ignored closed connections.
- **Fix:** A range counts as stalled if all heartbeat connections of one of its participants are closed.
- **Cost:** After connection resets, `status` is not healthy until the server has reconnected.
- **Test:** tests/cluster/test_command_outcomes.py: `test_status_is_not_healthy_right_after_all_servers_have_crashed`
