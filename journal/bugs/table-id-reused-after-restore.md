# A restore made a dropped table's id available again

- **Found by** an independent, model-run check of the operator's tools.
- **Symptom.** After `drop-table`, `down` and `up`, a job skipped all batches of the recreated, empty table, without `ConflictError`.
- **Cause.** An id is a hash of the definition that avoids the catalog's ids. A checkpoint omits dropped tables, but has the job's record with their ids.
- **Fix.** The restore generation, which is at least the Unix time of the restore, seeds the hash. Restored tables keep their ids.
- **Cost.** None. No format changes.
- **Test.** `test_job_whose_table_was_dropped_before_a_restore_does_not_skip_its_batches`.
