# A row policy on a queue's tables repeated finished shards

- **Found by:** an independent, model-run check of a training workflow.
- **Symptom:** A loop over `list_tables()` gave every table a `ttl_s`. The queue then forgot its shards, and `add_shards` trained them again.
- **Cause:** Nothing told the tables of queues and jobs from a model's.
- **Fix:** The client refuses to alter them or to delete their rows. It still resets their policy, for clusters that have one. Dropping them stays possible,
  because programs drop all tables to start again.
- **Cost:** None.
- **Test:** `test_the_tables_of_queues_and_jobs_refuse_alterations_and_deletions`
