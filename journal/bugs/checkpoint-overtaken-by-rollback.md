# A checkpoint that a rollback overtook saved the older model

**Found by** an independent, model-run tester of the operator's tools.

**Symptom.** `chainps checkpoint` printed "Saved", but had step 10 although 110 were acknowledged before it began.

**Cause.** A failed attempt was repeated on whichever cluster the managers named.

**Fix.** All attempts are bound to the cluster id of the first.

**Tests.** `test_checkpoint_fails_if_a_rollback_overtakes_it`.

**Cost.** None.
