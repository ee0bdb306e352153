# Concurrent file operations exhausted the descriptors

- **Found by** an independent, model-run check.
- **Symptom.** With 200 ranges, disk durability, four threads and a limit of 200 descriptors, each call that touched all ranges got servers evicted
  with "Too many open files": 13 evictions in 40 s.
- **Cause.** Each server thread had up to 32 file threads for its replicas and 32 for checkpoints, and each running operation holds a descriptor.
- **Fix.** All these pools together have at most two thirds as many threads as there are reserved descriptors, but at least two each.
- **Not changed.** The quarantine of an evicted server stays at 1 s while a range waits for it, because a longer one would only extend the stall.
- **Cost.** With four server threads, fewer syncs run at once if the limit is below 3,072: 10 per thread at 1,024. Not measured.
- **Test.** `test_concurrent_syncs_of_many_ranges_do_not_exhaust_the_descriptors`.
