# Restarts moved all replicas into one failure domain

- **Found by:** an independent, model-run check of replication.
- **Symptom:** Three racks had a server each, and one of them two spares. After a restart of the other two servers, all replicas were in that
  rack, and `status` reported a healthy cluster. A crash of the rack lost the model.
- **Cause:** A vacant position goes to a spare of any domain, and the restarted server stayed a spare.
- **Fix:** In a settled cluster, a restarted server takes the position of a server whose domain has at least two more in the ring than its own.
  That happens only if the ring then has at most three domains, and every server has the memory and the disk space for what it gains. Each exchange
  lowers the sum of the squared counts, so they end.
- **Rejected:** Refusing a spare of another domain would leave ranges with two replicas.
- **Cost:** Such a restart copies the server's replicas twice. A server started with `--spare` still enters the ring only to replace a missing one.
- **Test:** `FailureDomainTest.RestartsLeaveEachChainInThreeDomains`.
