# `max_row_count` removed rows that were within its limit

- **Found by:** an independent, model-run check of the row store at 10 to 40 million rows per thread.
- **Symptom:** A limit of 10M on 40M rows left 3.3M. A restart with disk durability took a table from 19.3M rows, below its limit, to 13.5M without a write.
  An imported table dropped to 40% of its limit at once.
- **Cause:** The head sampled the first partitions, and compared the limit with a count that included unswept rows. A sweep cleans those partitions first,
  and an import writes them first. Every second of a long sweep therefore evicted the same fraction again.
- **Fix:** `RankSample` draws 4,096 records evenly from all partitions. While a sweep is due, an eviction or a reset of the push counters needs a lower
  confidence bound of the live records above the limit. A cutoff is chosen so that the bound of what it leaves is at least 15/16 of the share, and a limit
  that is far below the sample's resolution takes several rounds.
- **Rejected:** Deciding nothing during a sweep, because the sweeps of a short `ttl_s` on a large table never end. An exact histogram, which every
  write would have to update.
- **Cost:** A sample reads 4,096 scattered records instead of one or two partitions, once a second for each table whose stored rows exceed its share.
- **Test:** tests/unit/range/evictions_test.cc, whose sweeps last many time entries.
