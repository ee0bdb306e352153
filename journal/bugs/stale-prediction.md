# Rows that were pulled ahead went backward

Found by an independent, model-run check of the clients. Without any `prefetch`, a training lookup returned an older row than the
`no_grad` lookup before it, or lacked a `push_async` that had been acknowledged.

**Cause.** Separate modules share a pull by predicting their ids. A prediction was discarded when a push was submitted, but not
when one was acknowledged, or when the table was read in another way.

**Fix.** A prediction is used only if `last_step` is unchanged and the process has not pulled its table since.

**Cost.** One counter update per table and pull, which was not timed. A module whose table is read in between makes its own pull.

**Tests.** `test_lookup_is_no_older_than_an_earlier_read` and `test_lookup_reflects_a_push_that_was_acknowledged_after_the_first`.
