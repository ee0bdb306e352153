# A request for the metrics evicted a server

Found by an independent, model-run stress check, with 3,000 tables and 512 ranges.

**Cause.** One loop iteration visited every table of every range.

**Fix.** An iteration visits whole ranges until it has seen 16,384 tables.

**Cost.** The totals of one page are no longer of one instant.

**The same in copies.** Their start encoded the tables and sessions of all ranges in one iteration. After a crash with those numbers, the two survivors ran 254 and
308 ms late, on an overloaded machine. An iteration now starts copies only until it has encoded 512 KiB, and two runs logged no delay of 100 ms. The
longest push took 1.2 to 1.4 s either way. Test: `Copy.LargeSnapshotMessagesOfManyRangesAreEncodedInSeveralIterations`.

**Test.** `ServerMetricsTest.ThousandsOfTablesAreSampledInSeveralSteps`.
