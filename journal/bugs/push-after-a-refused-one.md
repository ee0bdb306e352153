# A repeated batch doubled the push after a refused one to the same table

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A batch pushes several micro-batches to one table, and catches the refusal of the first. After a takeover, the second was applied again.
- **Cause.** The second counted as a replacement, and took the first one's job step. In the repeat, the first was skipped before the servers could refuse it, so the second got a new job step.
- **Fix.** Two tests of equal tables became one of rows: a replacement has no id that the refused push lacked. And in the one batch whose numbering matters, a skipped blocking push
  is checked against `max_gradient_norm`, as it already was for NaN, so the program takes the same path again.
- **Tests.** `test_push_after_a_refused_one_to_the_same_table_is_applied_once`, `test_replacement_that_omits_the_refused_row_is_applied_once`.
- **Cost.** Each push in a batch copies its ids.
- **Still open.** An unrelated push to the same rows, as with only dense tensors, if the refusal does not recur. It has the expected failure.
- **Rejected, by argument.** Storing which pushes were refused, and raising the same errors in the repeat, is exact for blocking pushes. It needs a new field in positions and job records.
  It cannot reproduce the call in which an asynchronous refusal surfaced, and a handler that pushes a log entry and then exits would fail at every restart.
