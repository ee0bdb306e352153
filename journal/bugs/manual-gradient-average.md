# A manual average of concatenated gradients was pushed by every rank

- **Found by** an independent, model-run check of the clients.
- **Symptom.** Without DDP, the ranks concatenated their gradients, called `all_reduce`, and copied the average back. Each pushed it, and nothing raised.
- **Cause.** Only a collective on the gradient itself was refused. A flat view or a concatenation was an ordinary tensor.
- **Fix.** With several ranks, those remain server gradients through elementwise operations, as they already did under DDP, and refuse `all_reduce`.
  Refusing every `copy_` into a gradient would break gradient surgery.
- **Cost.** A program that reduces the concatenation only for a statistic is refused too. Gathering it, and reducing its norm, work.
- **Limit.** Values that the program copies into its own buffer, or gathers, are not tracked. `test_manual_average_in_a_buffer_is_applied_once_or_refused` is an expected failure.
- **Failed attempt.** A copy back into a gradient was refused if the group's sequence number showed a collective since the copy out of it. That test passed, but ranks that edit their own gradients
  in a buffer and reduce only the loss were refused too (`test_ranks_may_edit_their_own_gradients_in_a_buffer`). Telling them apart needs a wrapper around every collective of every program, which was not tried.
- **Tests.** `test_manual_average_of_concatenated_gradients_is_applied_once_or_refused`, `test_flat_gradients_of_independent_ranks_refuse_only_all_reduce`.
- **Later.** That copy is now refused after all; see ../undetected-mistakes.md. The second test became `test_ranks_edit_their_own_gradients_in_place`.
