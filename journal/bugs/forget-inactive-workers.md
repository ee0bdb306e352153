# `forget-workers --inactive` deleted a live worker's step, and missed closed ones

- **Found by:** independent, model-run checks of the documented limits and of the core.
- **Symptom:** A worker that was cut off for 95 s, beside 4,200 dead sessions, restarted at step 0 and repeated its batches. After a split, 7 of 16 closed
  workers kept their step.
- **Cause:** The command took a worker with exactly one record for inactive. An expiry compacts the records of a live worker too, and a split copies that record.
- **Fix:** A worker is inactive if some range lacks its record, and the command deletes all copies. One whose last ballot is a manager's has expired, and
  is deleted only with `--expired`.
- **Cost:** None. A merge of the home range replaces that ballot, so a worker that expired before it counts as closed.
- **Test:** `test_closed_workers_are_forgotten_after_a_split`, and `ALiveWorkerWhoseSessionAManagerHasCompactedCountsAsExpired`.
