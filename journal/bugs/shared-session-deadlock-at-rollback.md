# A rollback deadlocked the ranks of a shared session

- **Found by** an independent, model-run check of the clients.
- **Symptom.** One rank waited in a push for the other, which had received `RolledBackError` from a pull and waited in `accept_rollback()` for the first.
- **Cause.** The host kept an incomplete step waiting after its session had stopped.
- **Fix.** A stopped session fails every waiting and later step with its reason.
- **Test.** `test_rollback_reaches_a_rank_that_waits_for_the_push_of_another`.
