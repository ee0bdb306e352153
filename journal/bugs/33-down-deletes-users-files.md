# `down` deleted the user's files in `checkpoints/`

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** `auto-encoder.pt` and a kept copy `auto-TIME.best` disappeared.
- **Cause:** The prefix `auto-` was taken as proof of ownership.
- **Fix:** model.json lists the final checkpoints, and the periodic ones that etcd recorded. Only checkpoint files in those
  directories are removed.
- **Cost:** The automatic checkpoints of earlier releases, and the periodic ones of a crashed cluster, stay until the user
  deletes them.
- **Test:** tests/cluster/test_local_model.py: `test_down_removes_only_the_checkpoints_that_the_cluster_wrote`
