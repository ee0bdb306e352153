# Ranks with different seeds skipped samples

**Found by.** An independent, model-run check of the clients.

**Symptom.** With `seed=base + rank` in `iterate_batches`, some samples were trained on twice and others never.

**Cause.** The ranks divide one sequence of batches, but nothing compared their definitions of it.

**Fix.** Each epoch begins by comparing them, and all ranks raise if they differ.

**Cost.** One collective per epoch.

**Tests.** `tests/python/test_torch_distributed.py`: `test_job_refuses_ranks_with_different_batches`.
