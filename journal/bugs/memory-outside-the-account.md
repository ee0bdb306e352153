# Gaps, empty tables and connections took a server beyond its ceiling

**Found by** independent, model-run checks of the rows and of the documented limits. The connections were found by reading.

**Symptom.** Every second one of 200 small tables is dropped from a full server, and a new table takes the free memory. Each server grows to 128% of its limit, where the default machine kills all of them.
Thousands of empty tables pass the limit too. Each connection could hold a partly received request and an unread reply beyond the account.

**Cause.** The account counted what was allocated or queued, and not what stayed resident beside it.

**Fix.** Whatever a table or a connection keeps resident counts, and has a refusal.

| Memory | Counted as | When it is short |
|---|---|---|
| Free bytes in partly used pages | Overhead, which counts against the limit beyond a thirty-second of it | New chunks are cut to fit the gaps. Rows too wide for them are refused. |
| The heap objects of tables and partitions | The same | A full server refuses a new table, once its tables take a thirty-second of the limit. |
| Partly received requests | An eighth of the spare memory | The reader keeps the header and skips the body, and the server answers `RETRY`. |
| Unread replies | Twice their budget, for all clients | Replies above 16 KiB become `RETRY`. |

A connection that has held such memory for 2 s without progress is closed while it is short, or paused workers would keep it from the others.

**Not chosen,** by reasoning. The process's resident size would cover everything, but it includes the caches of free blocks, so a burst of traffic would make a server refuse rows for 10 s.
Compaction would free all gaps, but has to move records under the indexes. Not reading from a connection would also hold up the commits that free the memory.

**Tests.** `PagePoolTest.FillsSmallGapsWithShorterChunks`, `PagePoolTest.GapsThatFitNoChunkCountAgainstTheLimit`, `test_a_wider_table_takes_the_memory_of_dropped_tables`,
`DiskAdmissionTest.AFullServerRefusesOnlyTablesBeyondThoseOfAUsualModel`, `OverloadTest.ManyPartialRequests*`, `OverloadTest.ManyUnreadReplies*` and `ConnectionTest.KeepsOnlyTheHeaders*`.

**Result and cost.** The dropped tables' case ends at 115% of the limit, with rows at 90% of it: the rest are gaps that no record of 1 KiB fits.
