# A new cluster's etcd member exited as "incompatible with current running cluster"

- **Found by:** the test suite on a busy machine.
- **Symptom:** `up` failed, because a joining etcd member had exited.
- **Cause:** In etcd 3.4.16, a joiner needs one peer whose `/version` names a cluster version (`isCompatibleWithCluster`). The first leader sets
  it on a non-blocking signal after its election. If `monitorVersions` is not waiting yet, that happens 4 s later.
- **Fix:** A member changes the membership only once its contact reports a cluster version.
- **Cost:** One request per join, and up to 4 s in the starts that used to fail.
- **Test:** tests/cluster/test_etcd_join.py, with a mock of the first member.
