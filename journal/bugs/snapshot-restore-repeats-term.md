# A snapshot restore of an external etcd went unnoticed

- **Found by** an independent, model-run check of the guards.
- **Symptom.** etcd was restored while the managers were down, and answered 20 health probes before they started. A stale server then served step 5 of 10.
- **Cause.** A restore keeps the cluster id and begins a new log. Any request raises the Raft index again, and the term may equal the recorded one. A lower term passed too.
- **Fix.** A lower term marks the map. An equal one needs a connection that has stayed open since a confirmation. A manager without one stores a random challenge in etcd, which
  any manager with such a connection answers. Without an answer within 1.1 s, the servers confirm the map as after a restart of etcd.
- **Rejected.** Confirming at each start of a manager: a manager's restart beside a server's crash would need an operator. Recording the index more often: a young etcd still reaches it.
- **Cost.** With an external etcd only. A restarted manager waits up to 0.6 s for its answer. If all managers have restarted, or lost all their connections to etcd, the servers confirm the map,
  so one dead server of three needs an operator, as with the managers' own etcd. Managers of 0.4.0 answer no challenge, so an upgrade causes one confirmation.
- **Regressions of the first version,** found by an independent, model-run check. A pause of etcd for 3 s ended every proof, and a paused manager regained none until the next election,
  so one crash then needed an operator. An idle connection now counts for an unchanged term, which behind an HTTP proxy is as weak as before. A manager that has lost its proof challenges at once.
- **Tests.** `test_server_that_crashes_during_a_pause_of_etcd_is_replaced`, `test_managers_detect_a_snapshot_restore_after_other_requests` and `test_restart_of_one_manager_at_a_time_needs_no_confirmation`.
