# `down` deleted a checkpoint below `servers/`

- **Found by:** an independent, model-run check of the control plane and tools.
- **Symptom:** `down --output DATA/servers/saved` printed "Saved", and deleted that checkpoint, so the model was lost. The same happened if
  `checkpoints` was a link to such a directory, as for a large disk that is mounted at `servers/`.
- **Cause:** The end of a cluster removed everything below `servers/` and `etcd/`.
- **Fix:** It leaves manifests and range files, and `up` does not take them for node files.
- **Cost:** None. A symbolic link below `servers/` is still removed, but not its target.
- **Test:** `test_down_keeps_a_checkpoint_below_the_directory_of_the_servers`
