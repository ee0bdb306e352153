# `down` took an unreadable etcd record for a lost range

- **Found by:** reading the code; reproduced on a local cluster.
- **Symptom:** `down --output` deleted the intact model of a temporary cluster without a checkpoint. It stopped a persistent
  cluster, and reported a loss.
- **Cause:** Every `kDataLoss` of the final checkpoint counted as a lost range.
- **Fix:** A manager's status must confirm the loss. Otherwise the cluster keeps running, or its servers save their replicas if
  a signal is ending it.
- **Cost:** One status request.
- **Test:** tests/cluster/test_local_model.py: `test_down_keeps_the_cluster_running_if_an_etcd_record_is_unreadable`
