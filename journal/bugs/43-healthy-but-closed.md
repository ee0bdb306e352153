# `status` said Healthy while the cluster refused workers

- **Found by:** independent, model-run checks of recovery and of the operator's tools.
- **Symptom:** After a killed `restore`, a `down` killed after its checkpoint, or a power loss at the end of `up`, no worker
  could connect.
- **Cause:** Health covered only the ranges, and a recovering `up` did not finish the interrupted start.
- **Fix:** Health includes an unfinished restore and a final checkpoint, and `status` names them. The record of a local
  cluster has a phase for the opening, which the next `up` or `down` completes.
- **Cost:** None.
- **Test:** tests/cluster/test_command_outcomes.py: `test_status_is_not_healthy_during_an_unfinished_restore`;
  tests/api/checkpoint_test.cc: `AServerThatReturnsAfterwardsAcknowledgesNoPush`
