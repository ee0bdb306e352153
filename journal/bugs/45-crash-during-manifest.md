# A crash of the manifest's writer failed the checkpoint

- **Found by:** an independent, model-run stress check.
- **Symptom:** The next attempt, and every repeat of the command, refused the directory.
- **Cause:** The crashed server left the manifest's temporary file.
- **Fix:** The other servers write the manifest too, and a temporary manifest counts as a leftover.
- **Cost:** None.
- **Test:** tests/cluster/test_command_outcomes.py: `test_checkpoint_replaces_the_leftovers_of_a_crashed_manifest_writer`
