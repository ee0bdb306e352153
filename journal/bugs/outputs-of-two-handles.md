# `pull(out=)` mixed two handles of one table

- **Found by** an independent, model-run check of the clients.
- **Symptom.** Both parts wrote to one buffer, which was returned for both.
- **Cause.** Outputs were keyed by the table's name.
- **Fix.** Each output belongs to one key of `ids`: its own handle, or else the only one of that name.
- **Tests.** `test_two_handles_of_one_table_have_their_own_outputs`.
