# etcd stayed without a quorum although all managers ran

**Found by** independent, model-run checks of recovery and of the code.

**Symptom.** A voter failed while the third member was joining. After its return, with its data or without, no quorum ever formed.

**Cause.** The start decision trusts the members' own views of the membership. A learner that has received no entry lists itself as a
voter, so the returning voter waited for the other two. With an empty directory, the learner's log counted as a second intact one.

**Fix.** One rule replaces a case for each view. If all members answer for 10 s and none has a quorum, each manager restarts its member,
and the most advanced creates a new etcd from its keys. That may lose a write, so the managers confirm the map with the servers.

In 57 rounds of two to five overlapping kills of managers, a fifth of them with an emptied directory, the quorum always returned,
after 19 s at most. That was on etcd 3.4.16; 3.5 was not tested.

**Cost.** About 15 s without repairs and connections in such a case. An etcd on disks so slow that no election succeeds in 10 s is
recreated too. The members of a local cluster have no manager that supervises them, and are not covered.

**Tests.** `test_etcd_members.py::test_etcd_regains_a_quorum_after_a_voter_fails_while_the_third_member_joins`, `EtcdStartDecision.*`.
