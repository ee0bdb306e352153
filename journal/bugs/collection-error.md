# A failed pass of a collection left old rows for a later one

Found by an independent, model-run check of the clients. After an exception in `EmbeddingCollection.forward`, a later lookup with equal ids
lacked the worker's acknowledged pushes.

**Cause.** The pass queues its pull as a prefetch of each module, and nothing removed those that it did not reach.

**Fix.** The end of a pass, however it ends, discards what it has queued. The cost was not timed.

**Test.** `test_failed_pass_of_a_collection_leaves_no_rows_for_a_later_one`.
