# A local cluster never regained its etcd quorum

- **Found by:** an independent, model-run check of the core.
- **Symptom:** After overlapping restarts of etcd members, or with two empty directories, two members waited for a restart of the third for good.
- **Cause:** Only `chainps manager` ran `EtcdMemberMonitor`. `up` and `bench` start the members themselves.
- **Fix:** The launcher of a local cluster runs one monitor per member.
- **Cost:** Three linearizable reads every 500 ms. Nothing monitors the members once the launcher of a detached cluster has been killed.
- **Test:** tests/cluster/test_local_model.py: `test_local_cluster_regains_a_quorum_after_two_etcd_members_return_empty`
