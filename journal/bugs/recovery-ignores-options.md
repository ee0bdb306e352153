# A recovering `up` ignored `--durability disk`

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** After `chainps stop`, `up --durability disk` served from memory without a word. The printed restore commands
  dropped options too, and a moved directory hid its checkpoint.
- **Cause:** A recovery keeps the earlier options. The printed command had none, and model.json held an absolute path.
- **Fix:** A recovery refuses another `--durability`, `--encryption` or `--replicas`. The printed command repeats the
  options, and the path is relative.
- **Cost:** None.
- **Test:** tests/cluster/test_local_model.py: `test_recovery_refuses_another_durability`,
  `test_printed_restore_command_works_in_a_moved_directory_with_the_same_options`
