# A server that outlived a restore revived its cluster

**Found by** independent, model-run checks of the tools and of users' reports.

**Symptom.** After a restore, a restarted manager served the replaced cluster's rows or repeated its drops. The old servers also
kept acknowledging a surviving worker's pushes.

**Cause.** A manager adopted a map and a registry from any server before it had read etcd, and compared versions across clusters.

**Fix.** A manager handles no heartbeat before its first read, and its first map always comes from etcd. Maps carry a restore
generation, and registry updates name their cluster. A manager tells a live server of a lower generation to refuse clients with
`kWrongCluster` for good.

**Cost.** A manager that starts while etcd has no quorum knows no map, so `status` prefers another manager, and `chainps stop` needs
one that has read etcd.

**Servers that reach no manager** kept serving a worker that reached none either, because `restore` took silence for a stop. It now
refuses while no last member of some range is known to have exited: by a refused connection, a crash verdict, an orderly stop or a
removal. One suffices, because only a manager can take a member out of a chain, and an earlier epoch that still serves includes every
later member. After powering off all three machines of a range, an operator must `remove` them or pass `--assume-stopped`.
An [unconfirmed map](restore-trusts-rolled-back-map.md) needs the exit of every server.

**What remains, and why no fix exists.** A firewall may cut off servers and a worker, and reset the others' connections. Compare three
runs that are equal up to a time T:

1. The managers' machines restart at T, and no manager starts again. Connected workers must keep training, for any length of time.
2. The servers' machines restart at T, and no server starts there. An operator restores onto other servers, which must proceed.
3. The firewall is in place from T, and an operator restores onto other servers.

A restarted machine sends no FIN, and answers every packet with a reset, as the firewall does. So the old servers and the worker receive the
same packets in 3 as in 1, and serve. The managers, the new servers and `restore` receive the same in 3 as in 2, and proceed. No state from before T
helps, since the runs share it, and no timeout, since each lasts indefinitely. A fix must therefore give up 1 or 2:

| Candidate | Gives up |
|---|---|
| Servers hold a lease from the managers, whose end `restore` awaits | 1: an outage of the managers or of etcd would stop all training |
| Servers stop when all managers refuse connections | 1, for a crash of the managers |
| `restore` accepts only a FIN, an orderly stop or a successor on the data directory as an exit | 2, also after a plain SIGKILL, which sends a reset if the socket has unread data. A proxy sends a FIN for a live server |
| `restore` always demands `--assume-stopped` | 2. The operator of run 3, who has omitted the step "stop all servers", would pass it too |

**Tests.** In `test_replaced_clusters.py`: `test_servers_that_outlive_a_restore_serve_no_worker_and_convert_no_manager`,
`test_restore_refuses_while_silent_servers_may_serve_a_worker`, and `test_replaced_servers_behind_a_resetting_firewall_serve_no_worker`,
which is expected to fail. `ManagerNodeTest.TakesNoMapFromAServerBeforeItHasReadTheStore`.
