# The clipping norm ignored ids that ranks share

**Found by.** An independent, model-run check of the documentation.

**Symptom.** With DDP around the local layers, two ranks with the gradient 10 for one row got the norm 7.07 instead of 10.

**Cause.** The ranks exchanged only their own norms, which combine correctly only for disjoint rows.

**Fix.** They exchange their ids, and sum the rows that several have in one `all_reduce`. A collective inside the norm was rejected,
because a program may log a norm on one rank only.

**Cost.** Every synchronized backward pass pays for it, with or without clipping.
With four ranks, 26 tables of 32 values and batches of 512 skewed ids, a step took 28.9 ms of CPU time per rank instead of 22.8 ms,
in one run each on a busy machine.

**Tests.** `tests/python/test_torch_distributed.py`: `test_clipping_norm_of_shared_ids_*`, `test_wrapped_tower_matches_torch_*`.
