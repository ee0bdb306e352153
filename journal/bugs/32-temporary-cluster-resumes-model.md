# A temporary cluster trained or destroyed the real model

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** `up --temporary` and `bench --data-dir` resumed a model that awaited recovery from the servers' files. With
  `--restore` they deleted the files.
- **Cause:** The start did not look at `is_temporary` before it resumed.
- **Fix:** A temporary cluster refuses such a directory.
- **Cost:** None.
- **Test:** tests/cluster/test_local_model.py: `test_temporary_clusters_refuse_a_directory_that_awaits_recovery`
