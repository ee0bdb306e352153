# `down` deleted the synced files of crashed servers

- **Found by:** an independent, model-run check of this release's fixes.
- **Symptom:** One server crashed, the other two synced their pushes and crashed later. `down` removed their files and
  reported the model lost.
- **Cause:** With memory durability, only a stop marker made a directory recoverable.
- **Fix:** Any data file does.
- **Cost:** `up` starts the nodes before it can tell that such files are incomplete.
- **Test:** tests/cluster/test_local_model.py: `test_down_keeps_the_files_that_crashed_servers_had_synced`
