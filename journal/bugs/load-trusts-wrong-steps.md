# A load trusted steps that did not describe its values

**Found by.** An independent, model-run check of the clients.

**Symptom.** `load_state_dict()` erased other workers' pushes without `ConflictError` if an old file was loaded into a new
`state_dict()`, as `torch.distributed.checkpoint` does, or if the state came from another cluster with the same worker ids.

**Cause.** The check compared the workers' steps with those in the state's metadata, which belonged to other values or workers.

**Fix.** The metadata also holds the cluster id and a checksum of each entry. If either differs, the state counts as older than every
push. An in-place write to a `Dense`'s entry takes the same check. States of 0.2.0 have neither, and are trusted as before.

**Cost.** A checksum per saved and loaded entry. An edit of a current state cannot be told from an old file, so it needs
`overwrite_server_rows()` if another worker has ever pushed.

**Tests.** `tests/python/test_torch_writes.py`: `test_old_values_in_a_new_state_*`, `test_steps_of_another_cluster_*`,
`test_unchanged_state_that_follows_*`.
