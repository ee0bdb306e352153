# A prefetch outlived `sync()`, and an alias of a `Dense` parameter missed pulls

Both were found by an independent, model-run check of the PyTorch modules.

| | Prefetch | Alias |
|---|---|---|
| Symptom | After `break` and `sync()`, an evaluation read 16 instead of 20. | A kept `parameter.data` or `detach()`, as in a moving average, stopped changing at another worker's first step. A write through it was lost. |
| Cause | Only a write to the module invalidated a prefetch. | A pull replaces the parameter's storage, so that the graphs of earlier passes stay valid. |
| Fix | The key of a prefetch includes the number of syncs. | The parameter refers weakly to its aliases, and a pull points them to the new storage. |
| Test | `test_sync_discards_a_prefetch` | `test_alias_of_a_parameter_follows_other_workers` |
| Cost | A loop that syncs between a prefetch and its use pulls twice. | None without aliases. A NumPy array cannot be moved, so while one exists, a pull copies in place (`test_numpy_view_of_a_dense_parameter_follows_other_workers`). |

An earlier attempt at the first was reverted because of two tests. They called `sync()` only to wait for their prefetch, and now wait without discarding it.
