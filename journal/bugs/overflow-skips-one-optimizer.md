# An overflow skipped only one of two optimizers

- **Found by** an independent, model-run check of the clients.
- **Symptom.** With `GradScaler` and clipping of all parameters, an overflow of the rows made the local layers NaN. One of those layers made the push raise.
- **Cause.** `GradScaler` has a flag per optimizer, and chainps needs a second one. Clipping spread the NaN after `unscale_` had set the flags.
- **Fix.** `unscale_` shares the flag among the unscaled optimizers that have not stepped, if one is a `chainps.torch.Optimizer`.
- **Cost.** `chainps.torch` wraps `GradScaler.unscale_`. An unrelated optimizer that is unscaled at the same time also skips that step.
- **Test.** `test_overflow_before_common_clipping_skips_both_optimizers`.
- **Regression.** A second check found that one rank's overflow in an unwrapped layer made DDP's replicas diverge. With several ranks, only an overflow that DDP
  gives to all of them is shared now (`test_overflow_of_an_unwrapped_layer_keeps_the_replicas_equal`). For ranks without DDP the bug is open, with an expected failure.
- **Undone for several ranks.** A third check found that replicas still diverged if DDP had not exchanged the overflow, as for a table of one rank or a second backward pass
  (`test_overflow_of_a_table_of_one_rank_keeps_the_replicas_equal`). Only a single rank then shared an overflow.
- **Fixed under DDP.** The exchange of the backward pass itself now records that the common norm or average is not finite, for tables that all ranks optimize. That flag is equal on all ranks,
  whatever follows, and makes all optimizers skip. The rows have no replicas, and skip any overflow (`test_overflow_on_one_rank_skips_both_steps_of_all_ranks`, `test_overflow_in_a_pass_of_one_rank_keeps_the_replicas_equal`).
  It costs one sum of a wrapped gradient. The second test also found that a rank with its own overflow omitted the barriers of a common step, so that the others hung.
