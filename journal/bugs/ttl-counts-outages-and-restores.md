# Rows expired while no worker could write them

- **Found by:** independent, model-run checks of the row store and of checkpoints.
- **Symptom:** Three of six servers stopped for 16 s, and 1,629 of 2,000 rows with `ttl_s=10` were lost, although a worker wrote them five times a second.
  A slow restore reported success with an empty table.
- **Cause:** A head advanced its time whenever its own range served. A push needs all ranges, and no worker connects during a restore.
- **Fix:** No head advances its time while the map has a range without available members, or a sealed one. A restored range starts its clock at the first
  worker's connection, which it sees in its own session records, so that needs no new message.
  The map shows no outage while the managers or etcd are down, so a range that receives no push also needs a recent `ClockGrant`, which only a manager
  that can change the map sends.
- **Cost:** One message a second from each manager to each server thread. The first seconds of an outage still count, until it is noticed. Rows expire later by such time, and `max_row_count` evicts nothing meanwhile.
- **Test:** `RowLifecycle.TheDowntimeOfAnotherRangeDoesNotCount` in the simulator, and tests/cluster/test_row_expiry.py.
