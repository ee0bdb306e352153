# Deletions, listings and narrow pulls blocked a server's loop

**Found by** independent, model-run checks of the row store and of the documented limits.

**Symptom.** Deleting 5 million rows evicted 4 to 6 healthy servers, and listing empty tables beside a large one 4 to 13. Pulls of single floats by 192 clients took 300 ms of one loop iteration.

**Cause.** Work was bounded by bytes and per range, and only upstream of the tail. A deleted id or a narrow row has few bytes. The scan of a listing ran on into the next table.

**Fix.** `ApplyScheduler` bounds the rows that one iteration applies and reads, over all ranges and at the tail too. A fragment counts each deleted id with the size of its row. A listing visits only the rows of its table.

**Cost.** One pass over the section headers of each applied or answered entry.

**Tests.** `ApplyScheduler.BoundsTheRowsOfEachIterationAndServesTheMembersInTurn`, `PushBuilderTest.LimitsTheRowsThatAFragmentDeletes` and `RowLifecycleTest.AListingVisitsNoPushCounter`.
A fifth of the random seeds apply one row per iteration.
