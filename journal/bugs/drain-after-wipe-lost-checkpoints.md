# After a wipe of etcd, drained servers left with the last copies of checkpoints

**Found by** an independent, model-run check of checkpoints.

**Cause.** A handover covered only the checkpoints in the catalog, which the wipe had emptied.

**Fix.** Once the map has been recovered, the managers ask each leaving server where it may have checkpoints: in the checkpoint directory, and wherever its process has written one.
They list those of this cluster that precede the recovery, as manual ones, and the handover then covers them.

**Test.** `test_drain_after_a_wipe_of_etcd_hands_over_the_checkpoints`.

**Cost.** One call per drained server, only after a recovery. A server that has restarted no longer knows the checkpoints outside the checkpoint directory.
