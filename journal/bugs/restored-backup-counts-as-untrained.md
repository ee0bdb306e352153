# A repeated swap made trained rows count as untrained

**Found by.** An independent, model-run check of the clients.

**Symptom.** A job swapped other values in and out after each epoch, and then halved the weight. A restart applied the halvings of its complete
epochs to the trained rows: 4.5 instead of 15.

**Cause.** Those writes count as an initialization. The restored backup equalled the stored rows, which therefore looked like an equal initialization.

**Fix.** Until a resumed job has reached its position, its stored rows never count as untrained. `drop_table` ends that for its table; without this, another check found that a new table
of the same name lost a part of its initialization. **Cost.** None.

**Test.** `test_swap_after_a_complete_epoch_does_not_make_the_rows_count_as_untrained`.
