# Stale casts, shifted columns, and state that threads and streams shared

- **Found by** an independent, model-run check of the code for GPUs, without a GPU.
- **Symptom.** A `Dense` kept its first values inside one `autocast` block. A feature that a table listed twice shifted the columns. Threads that shared a collection raised, and a kept loss retained each lookup's indices. By reading, a second stream or a CUDA graph could read replaced parameters.
- **Cause.** Autocast caches by identity, the columns were keyed by name, the current pass used the module's queue of prefetches, and a context kept its attributes.
- **Fix.** A pull clears that cache, the columns are a list, the current pull belongs to its thread, and a backward pass frees the lookup. Replaced data is recorded on the reading streams, and a graphed layer is refused.
- **Cost.** A second backward pass through a lookup needs `retain_graph`, as in `torch.nn`.
- **On a GPU.** Later, on an H200 with PyTorch 2.11 and CUDA 13, all 62 tests of `test_torch_cuda.py` and `test_torch_bag_collection.py` passed, and so did the check's six scripts.
- **Tests.** The last five tests of `tests/python/test_torch_cuda.py`, `test_table_may_list_a_feature_twice`.
