# A model with new tables resumed the previous job

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A second fold with new table names and the default job name trained no batch, and nothing raised.
- **Cause.** `resume` compared only the tables whose names the record had.
- **Fix.** Before it loads any state, it raises `ConflictError` if the modules in `objects` have server parameters, but none of the job's tables.
- **Cost.** A program that replaces all tables of its model within one job must resume inside `keep_server_rows()`.
- **Limit.** Folds that share a table, or whose modules are not in `objects`, still count as one job.
- **Test.** `test_model_with_only_other_tables_does_not_resume_the_job`.
