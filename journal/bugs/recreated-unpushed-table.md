# A job refused to resume after the recreation of a table that it had never pushed to

- **Found by** an independent, model-run check of the clients.
- **Symptom.** `resume` raised `ConflictError` for a scratch table with an `Optimizer`.
- **Cause.** The save precedes the first push, so every such table counted as trained.
- **Fix.** Each push stores, in its rank's row, the ids of the tables that its process has pushed to. The record lists the others. In a stream, whose pushes do not write that row, all tables still count as trained.
- **Tests.** `test_job_resumes_after_a_table_that_it_never_pushed_to_was_recreated`, `test_job_refuses_a_recreated_table_after_its_first_write`.
- **Cost.** No more bytes are sent, because the row had room.
