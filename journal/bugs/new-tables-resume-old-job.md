# A model with new tables resumed the previous job

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A second fold with new table names and the default job name trained no batch, and nothing raised.
- **Cause.** `resume` compared only the tables whose names the record had.
- **Fix, undone (31bec18).** Before it loads any state, it raises `ConflictError` if the modules in `objects` have server parameters, but none of the job's tables.
- **Regressions.** A second check found that it refused the restart of ranks with their own tables, and of a job that replaces its only table.
  The latter looks like a second fold during `resume`.
- **Open.** The check is removed. It had also missed folds that share a table.
- **Tests.** `test_second_fold_with_the_default_job_name_is_trained_or_refused` is an expected failure. The regressions have
  `test_job_resumes_after_it_has_replaced_its_only_table` and `test_restart_keeps_the_buffers_and_tables_of_each_rank`.
