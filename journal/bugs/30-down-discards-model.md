# `down` discarded a serving model

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** After Ctrl-C to `up --detach`, or a refused `up` from another container, `down` exited with 0 and saved
  nothing. `down --output` on a temporary cluster wrote nothing.
- **Cause:** A missing or "lost" model.json counted as a temporary cluster, workers were admitted before it was written, and
  liveness was judged by pids alone.
- **Fix:** processes.json records whether the cluster is temporary, and its phase. A new cluster refuses workers until both
  records are durable, so the next command may kill a cluster that is still starting. Every node holds a lock on
  `nodes.lock`, which is visible from any PID namespace. One lock covers the save and the stop. `down` fails if the model is
  lost or `--output` got no checkpoint.
- **Cost:** `up` waits for etcd before it starts the other nodes.
- **Test:** tests/cluster/test_local_model.py: `test_interrupted_up_can_be_repeated_and_down_then_saves`,
  `test_down_saves_a_cluster_whose_model_record_is_missing`, `test_commands_from_another_container_change_nothing`,
  `test_down_writes_the_output_of_a_temporary_cluster`
