# A recreated table lost part of its initialization

- **Found by** an independent, model-run check of d9fe0ca.
- **Symptom.** After a complete job, another client or rank dropped its table. In a rerun, the new table with `padding_idx` ignored the `div_` that followed `constant_`.
- **Cause.** Since 4822662, any stored row marked a table with the name of a resumed job's as trained. A new table stores its padding row.
- **Fix.** The padding row does not count for that rule.
- **Cost.** One comparison per stored id during an initialization; not measured.
- **Open.** A second such check found that this fix initializes a zeroed padding row again if it is the only stored row. The fix stays, because its own trigger is
  more common. Identifying a job's tables by id would close both; that was not tried. See `test_restart_keeps_a_zeroed_padding_row_that_is_the_only_stored_row`.
- **Test.** `test_table_that_is_recreated_after_a_complete_job_gets_its_whole_initialization`.
