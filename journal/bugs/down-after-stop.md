# `down` after `stop` reported a false loss, or timed out

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** After three servers had been drained and removed, `down` said that the model may be lost. With disk durability and one
  exited server, it failed after 60 s.
- **Cause:** Every server without a stop marker counted as crashed. And `down` restarted the exited server while the others were
  exiting, and then waited for a checkpoint from that one alone.
- **Fix:** Servers that no range of the managers' map lists do not count. The checkpoint ends once all servers that were running at
  its start have exited.
- **Cost:** One status request. Without a manager, every server still counts.
- **Test:** tests/cluster/test_local_model.py: `test_down_counts_no_removed_server_as_crashed`,
  `test_down_does_not_wait_for_the_only_server_that_it_has_restarted`
