# A request for the metrics evicted a server

Found by an independent, model-run stress check, with 3,000 tables and 512 ranges.

**Cause.** One loop iteration visited every table of every range.

**Fix.** An iteration visits whole ranges until it has seen 16,384 tables.

**Cost.** The totals of one page are no longer of one instant.

**Not covered.** The start of a copy or catch-up still encodes the table definitions of all its ranges in one iteration.

**Test.** `ServerMetricsTest.ThousandsOfTablesAreSampledInSeveralSteps`.
