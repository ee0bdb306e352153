# A repeated batch doubled the push after a refused one to the same table

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A batch pushes several micro-batches to one table, and catches the refusal of the first. After a takeover, the second was applied again.
- **Cause.** The second counted as a replacement, and took the first one's job step. In the repeat, the first was skipped before the servers could refuse it, so the second got a new job step.
- **Fix.** Two tests of equal tables became one of rows: a replacement has no id that the refused push lacked. And in the one batch whose numbering matters, a skipped blocking push
  is checked against `max_gradient_norm`, as it already was for NaN, so the program takes the same path again.
- **Tests.** `test_push_after_a_refused_one_to_the_same_table_is_applied_once`, `test_replacement_that_omits_the_refused_row_is_applied_once`.
- **Cost.** Each push in a batch copies its ids.
- **Second fix.** That left an unrelated push to the same rows, if the refusal does not recur, and C++ leases, which gave a refused push no offset.
  Both rules are [replaced](../push-offsets.md): the repeat receives the failures of the earlier run (`test_repeated_batch_receives_a_failure_from_the_same_call`, `QueueTest.TheNextHolderReceivesTheFailuresOfABatch`).
