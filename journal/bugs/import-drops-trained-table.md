# A failed `import` dropped a table that a worker had trained

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** A worker started during the import, and pushed to a new table. The import ran out of memory, dropped that table and
  said "changed no value".
- **Cause:** It took every table that had not existed at its start for its own.
- **Fix:** It drops only empty tables, and names the others. Small new tables join the atomic assignment, so they stay empty.
- **Cost:** A large new table keeps its memory after a failure. The count and the drop are two calls, so a table's very first push
  can still fall between them; that worker's next call on the table fails.
- **Test:** tests/cluster/test_import_memory.py: `test_failed_import_keeps_a_new_table_that_a_worker_has_trained`

## The first push between the count and the drop

- **Found by:** an independent, model-run review of that fix.
- **Symptom:** The table's very first push could be acknowledged between the two calls, and was then lost.
- **Fix:** An import drops no table. Its memory check precedes the creation of tables, with a stand-in for a new table's id, so a refused
  input still changes nothing. A check of the fix found that this estimate can pass an input that does not fit, so the exact check
  follows the creation, before any row. If only that one fails, the empty tables stay.
- **Cost:** An import that runs out of memory later also keeps its empty tables, and names them.
- **Test:** `test_import_that_runs_out_of_memory_changes_no_value`
- **Still open:** Such an import leaves the rows that it has created in a large existing table, with their initial values. Servers can
  neither reserve memory beyond one push nor delete rows. `test_import_that_runs_out_of_memory_changes_nothing`, which the earlier fix had
  replaced by a weaker test, is back as an expected failure.
