# The checkpoint of a signalled `up` took half of a short grace period

**Found by** an independent, model-run check of the operator's tools.

**Symptom.** With `--grace-period 10` and SIGTERM to `up` alone, neither the checkpoint nor the saves ended before SIGKILL, and the model was lost.

**Cause.** The checkpoint always got 5 s, while the servers planned for 60% of the whole period.

**Fix.** It gets a sixth of the period, at most 5 s. It has no other cost.

**Test.** `test_slow_checkpoint_does_not_hold_up_the_saves_of_a_signalled_up[short grace period]`.
