# `up` lost its model once its path named another directory

- **Found by:** an independent, model-run check of this release's fixes.
- **Symptom:** After a `latest` link was changed, or the directory renamed, for the next run, Ctrl-C to the first `up` exited
  with 0 and saved nothing.
- **Cause:** The launcher kept the path as given, and read the other run's record.
- **Fix:** Links are resolved at the start, and the launcher follows a descriptor of its directory. The periodic checkpoints
  of a renamed directory still go to the original path.
- **Cost:** None.
- **Test:** tests/cluster/test_local_model.py: `test_up_saves_into_its_own_directory_after_another_has_taken_the_path`
