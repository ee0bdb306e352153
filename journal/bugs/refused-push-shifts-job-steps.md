# A restart doubled the push that followed a refused one

- **Found by** an independent, model-run test of NaN in shared sessions.
- **Symptom.** A job's batch has two pushes. The program catches the `InvalidArgumentError` of the first, the second is applied, and the process restarts
  before the next batch pushes. The second push was applied again.
- **Cause.** The refused push returned its job step, which assumed that the repeated batch is refused too. It is not if the NaN does not recur with the newer rows.
  In a shared session, a refusal for `max_gradient_norm` never recurs, because the repeated push is skipped before the servers see it.
- **Fix.** A refused push keeps its job step, unless the next push has the same tables and so replaces it. A refusal by the servers of an unshared session already did that.
- **Tests.** `test_push_to_another_table_after_an_invalid_one_is_applied_once`, `test_push_after_a_step_above_max_gradient_norm_is_applied_once`.
- **Remaining limit.** If the refusal does not recur, an unrelated next push to the same tables still looks like a replacement, and a replacement with other tables
  like an unrelated push. Both make the same calls as the other reading, so pushes are then skipped by position.
- **Later.** [push-after-a-refused-one.md](push-after-a-refused-one.md) narrows that limit.
