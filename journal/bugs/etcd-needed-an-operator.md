# Three ways in which etcd needed an operator

**Found by** independent, model-run checks of the managers and of the guards.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The leader's machine rebooted just after another member had begun to rejoin. After 10 s the managers recreated etcd, and then waited for the crashed server. | A joining etcd that has no log reports its command line, in which it votes. The rebooted member counted two running voters, and waited for their quorum. The first guess had been a lost promotion. | The view of a member without a cluster version does not count if another lists it as a learner. | `test_etcd_regains_a_quorum_after_a_voter_fails_while_the_third_member_joins[False]` |
| Two members that were only cut off during `recover-etcd` kept their quorum, and the managers alternated between two etcd clusters. | Members compared their clusters only while they started, and then the majority won. | A recreated etcd lists the ids of its predecessors. A member that finds its own there restarts, sets its data aside, and joins. | `test_members_that_were_cut_off_join_the_recovered_etcd` |
| After the launcher of a detached cluster was killed, nothing restarted etcd's members. | Only the launcher supervised them. | The first running manager takes over. | `test_etcd_regains_its_quorum_after_the_launcher_was_killed` |

`helm upgrade` also ended the quorum if manager-0 or manager-1 was down, because Kubernetes restarts the last pod first regardless. The chart now refuses that, unless no manager would restart
(`test_update_of_the_managers_is_refused_while_the_first_is_down`). `OrderedReady` would wait, but no first pod becomes ready alone, and the field cannot be changed.

**Cost.** Each member's monitor makes three requests every 3 s. The two etcd clusters coexist for about that long.

**Not fixed: a dead first name server.** A joining etcd resolves its peers' names at least six times in series, at 5 s each, and exits after 30 s, so etcd keeps one voter. `RES_OPTIONS=timeout:1`
had no effect, because etcd is linked statically and Go's own resolver reads only `resolv.conf`. Numeric peer URLs were [rejected before](../etcd-rejoin.md#a-first-address-that-drops-packets).
