# Files of ids and shards, and arguments in brackets, were misread

- **Found by:** independent, model-run checks of a training workflow and of the operator's tools.
- **Symptom:** `delete-rows` took the second column of `1002<TAB>3` for an id, and deleted row 3. `--shards-file` added `"0 "` and `"0\r1\r2"` as new shards.
  `queue add q "[1,2]"` added two, and `--min-push-count +010` meant 8. All exited with 0.
- **Cause:** Ids were read as words, and shards by a second parser that stripped one CR. CLI11 reads brackets as a list, and a leading zero as octal.
- **Fix:** One reader of lines serves both files, and refuses an ambiguous line with its number before anything is sent. Arguments are escaped before CLI11
  sees them, for all options at once.
- **Cost:** Several ids on one line are now refused.
- **Test:** tests/python/test_command_values.py
