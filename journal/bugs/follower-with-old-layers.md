# A follower served new rows with old layers

**Found by** an independent, model-run check of the documented limits.

**Symptom.** After `apply_deltas()` had raised, a follower predicted 26.99, where the two published models give 23.51 and 44.84.

**Cause.** The layers load after the rows are replaced, because their state is in those rows.

**Fix.** After a failed load, pulls and `hold_version()` raise until an `apply_deltas()` succeeds.

**Tests.** `test_follower_refuses_pulls_while_it_lacks_the_layers_of_its_rows`.

**Cost.** Such a follower serves nothing meanwhile.
