# A recreated table lost part of its initialization

- **Found by** three independent, model-run checks of the clients.
- **Symptom.** A table that replaced one of a resumed job ignored the `div_` that followed `constant_` or `from_pretrained`. After a drop by another
  client, its writes were skipped. It also inherited the errors of an ignored or interrupted write to the dropped table.
- **Cause.** The client identified these tables by name. Since 4822662, any stored row marked one as trained, and a new table stores its padding or pretrained rows.
- **First fix, replaced (7c07a21).** The padding row did not count. A restart then initialized a zeroed padding row again if it was the only stored row.
- **Fix.** Resumed and skipped tables and interrupted edits are keyed by table id. A job's record lists the ids of all its tables, and only for those does
  a stored row prove a complete initialization. Writes are skipped for the ids that the names have at `resume`, not the saved ones, because a later
  stage may have replaced and trained a table. `drop_table` discards the error of an ignored write; a drop by another client does not.
- **Cost.** One `list_tables` per rank in the `resume` of an existing job, and an optional field in the record. A record without it trusts the names until the next save.
- **Tests.** In `test_job_swaps.py`, `test_table_that_is_recreated_after_a_complete_job_gets_its_whole_initialization` and the five that follow it.
- **Open.** `resume` still refuses a recreated table that had an `Optimizer` but no push; see `test_job_resumes_after_a_table_that_it_never_pushed_to_was_recreated`.
  Ids do not help, since the servers forget a dropped table's writers. Each push would have to store the job's written tables, which was not tried.
