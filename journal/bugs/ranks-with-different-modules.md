# Ranks with an evaluator, or with writes of their own, got wrong values

**Found by.** An independent, model-run check of the clients (the evaluator), and by reading (the writes).

| Symptom | Cause | Fix |
|---|---|---|
| An evaluator on rank 0 gave the ranks different clipping norms, and their towers diverged | Ranks match the modules of one table by age, so the evaluator took the trainer's index | Modules without an optimizer or a gradient come last |
| If each rank wrote its own rows of a `weight`, only those of rank 0 changed | Rank 0 sends the write for all | The ranks compare the table, the span of rows and the index tensors, and refuse a difference before anything changes |

**Cost.** One of a write's three barriers is now an `all_gather_object`.

**Tests.** `tests/python/test_torch_distributed.py`: `test_evaluator_on_one_rank_*`, `test_writes_of_the_ranks_to_different_rows_*`.
