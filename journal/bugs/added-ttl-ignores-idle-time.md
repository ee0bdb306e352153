# A `ttl_s` that was added later ignored idle time

- **Found by:** an independent, model-run check of the row store.
- **Symptom:** Rows that were 25 s old stayed for 20 s more after `ttl_s=20` was set.
- **Cause:** A range without an expiring table logs time entries only while it takes pushes, so that an idle cluster writes nothing to its disks.
- **Fix:** The head counts the idle seconds, and adds them to its next time entry, in a field of protocol version 5. It discards the count if a write may
  have been applied since its start, so no row expires early.
- **Cost:** None. A change of the head loses the count, which makes rows expire later.
- **Test:** `RowLifecycle.IdleTimeCountsTowardsATtlThatIsAddedLater` in the simulator.
