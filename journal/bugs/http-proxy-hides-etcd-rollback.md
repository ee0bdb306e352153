# An HTTP proxy hid a rollback of an external etcd

- **Found by** an independent, model-run check of the control plane, as a regression of [this fix](election-taken-for-restart.md).
- **Symptom.** Each member was behind HAProxy in HTTP mode. All restarted from old files while one manager was cut off, and old rows were served.
- **Cause.** That manager's idle connections ended at the proxies, so they outlived the members and counted as proof that none had restarted.
- **Fix.** Only the managers' own etcd gets idle connections. It uses mutual TLS with a private CA, so they end at the member.
- **Cost.** If an external etcd holds an election while no manager reaches most members for 2 s, the servers must confirm the map.
  The repair of a server that crashed meanwhile waits for an operator, as it did before that fix.
- **A paused manager** makes no poll that could fail, so its polled connection outlived the restart too. With an external etcd, a gap of over 2.5 s
  between polls now ends the proof, like a closed connection. The clock can only take a proof away. The cost is a confirmation by the servers after
  an election during which all managers were paused.
- **What remains.** The polled connection still counts, because a poll fails while the member is down. A proxy that holds a poll through
  a restart of under 2 s could hide it, and so could a pause of under 2.5 s. That was not reproduced, and the manual advises against such proxies.
- **Test.** `test_http_proxy_does_not_hide_a_restart_of_etcd_during_a_partition`.
