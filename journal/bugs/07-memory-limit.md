# Memory passed the limit in four ways

Found by an independent, model-run stress check. All three replicas passed `--memory-limit` together.

| Cause | Fix | Test |
|---|---|---|
| A dropped table left resident gaps that larger chunks did not fit: 137% of the limit | Once gaps would take the pool past its limit, its background thread returns their pages | `PagePoolTest.ReleasesTheGapsThatWouldExceedTheLimit` |
| Admission assumed that a fragment creates at most six times its size, but 12 bytes of optimizer state create a whole row | Such a fragment reserves its missing rows exactly, and the client sizes it by the rows | `test_optimizer_state_cannot_create_rows_beyond_the_limit`, `PushBuilderTest.LimitsTheRowsThatAFragmentOfOptimizerStateCreates` |
| Joiner and replay logs counted frames, but an entry of over half a segment takes all of it | They count the unused end of each full segment | `JoinerLogMemoryTest`, `LogMemory` |
| A table's own object was on the heap, once per range | It comes from the pool, and counts | `ImportTest.AnEmptyTableCountsAgainstTheMemoryLimit` |

With a limit of 1,024 MiB, a server that is refilled after a drop now has 1,124 MiB resident, against 1,120 before the drop. A
joiner with a log limit of 2 GiB peaks at 2,171 MiB. Both are single runs.

Counting the gaps as used was rejected: dropping a table, which the error advises, would then free nothing.

**Cost.** Rows between released gaps lose their huge pages, which was not timed. Each replica reads the section headers of a fragment
once more. A range still defines a table on a full server, because pulls must continue, so thousands of new tables can exceed the limit.
