# A rank with a wrong secret joined a shared session

- **Found by** an independent, model-run review against outside systems.
- **Symptom.** A process of the same Unix user and network namespace, such as a sidecar, connected as a rank with another `cluster.secret`, and read and overwrote rows.
- **Cause.** Both ends checked only `SO_PEERCRED`, and abstract sockets have no permissions.
- **Fix.** Both ends prove the secret by HMAC over two nonces (`shared_session/rank_authentication.h`). The proofs also cover the name of the rank's socket. Without
  that, a process could take the host's name first, accept a rank, release the name, and relay the exchange to the real host. Process ids do not serve, because
  ranks may be in different pid namespaces. A socket name derived from the secret does not either: `/proc/net/unix` lists it.
- **Cost.** One more local round trip in `connect`.
- **Tests.** `test_rank_with_another_secret_is_refused`, `test_process_between_a_rank_and_its_host_gains_no_session`.
