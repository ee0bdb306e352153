# Two `alter-table` commands reverted each other's settings

- **Found by:** an independent, model-run check of the documented limits.
- **Symptom:** `--ttl-s` beside `--max-row-count` lost one of the two in 29 of 30 pairs, with exit code 0.
- **Cause:** The command filled the omitted options from the definition that it had read, and the session's compare-and-swap retried with those old values.
- **Fix:** The alteration names the definition from which it was derived. If the table has another, the command reads it and applies its options again.
- **Cost:** None.
- **Test:** `test_simultaneous_commands_keep_each_others_settings`
