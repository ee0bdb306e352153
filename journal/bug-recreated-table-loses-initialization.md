# A recreated table lost part of its initialization

- **Found by** an independent, model-run check of d9fe0ca.
- **Symptom.** After a complete job, another client or rank dropped its table. In a rerun, the new table with `padding_idx` ignored the `div_` that followed `constant_`.
- **Cause.** Since 4822662, any stored row marked a table with the name of a resumed job's as trained. A new table stores its padding row.
- **Fix.** The padding row does not count for that rule.
- **Cost.** One comparison per stored id during an initialization; not measured.
- **Test.** `test_table_that_is_recreated_after_a_complete_job_gets_its_whole_initialization`.
