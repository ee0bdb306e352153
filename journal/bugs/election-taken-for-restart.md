# An election in etcd was taken for a restart

- **Found by** an independent, model-run check of replication.
- **Symptom.** The managers were cut off from each other for 4 s, and a server crashed meanwhile. It was never replaced, and `status` asked for
  `remove --accept-data-loss`.
- **Cause.** Only an unbroken connection proves that a member has not restarted, and a poll closed its connection after 2 s without a response.
- **Fix.** Each member has a second connection, which is idle until a proof is needed. A proof now counts only polls that began after the new term was
  read. Otherwise an idle connection whose end is still unnoticed could vouch for terms that a rollback repeats.
- **Rejected.** A longer timeout: TCP's backoff would delay the response past the proof's deadline. The start time in etcd's metrics: a snapshot of a
  virtual machine preserves it.
- **Cost.** One thread and one connection per manager and member. A restart that no manager can rule out is recorded after 1.1 s, as before.
- **What remains.** TCP's keepalive ends the idle connection during a partition of 30 to 60 s. If one name stands for all members, the managers
  observe only one, and lose their proof with it. Polling each address of a name was not tried. Both cases wait for an operator, and lose nothing.
  An external etcd [has no idle connection](http-proxy-hides-etcd-rollback.md), so there a partition of 2 s suffices.
- **Tests.** `test_server_that_crashes_during_a_partition_of_the_managers_is_replaced`, and the expected failure
  `test_server_is_replaced_after_an_election_in_an_etcd_with_one_name`.
