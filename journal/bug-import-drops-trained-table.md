# A failed `import` dropped a table that a worker had trained

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** A worker started during the import, and pushed to a new table. The import ran out of memory, dropped that table and
  said "changed no value".
- **Cause:** It took every table that had not existed at its start for its own.
- **Fix:** It drops only empty tables, and names the others. Small new tables join the atomic assignment, so they stay empty.
- **Cost:** A large new table keeps its memory after a failure. The count and the drop are two calls, so a table's very first push
  can still fall between them; that worker's next call on the table fails.
- **Test:** tests/cluster/test_import_memory.py: `test_failed_import_keeps_a_new_table_that_a_worker_has_trained`
