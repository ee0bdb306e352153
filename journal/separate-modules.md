# Separate embedding modules

With 26 features, a model that calls its embeddings one by one took 2.5 to 3.6 times as long per step as one with an
`EmbeddingCollection`, because it makes 26 pulls in sequence. `benchmarks/torch_step.py` has the workload.

| Option | Outcome |
|---|---|
| Return a lazy tensor, and pull for all pending lookups at the first use | Not built. It would cover any inputs, but not outputs that are used at once. The lookup would run under a later autocast or checkpointing context, and custom kernels would receive a tensor without storage. |
| Find the other inputs in the arguments of the enclosing module | Added [later](#the-models-arguments), by reading the frame of the outermost `Module.__call__`. Hooks would be copied and pickled with the program's modules. |
| Predict the other inputs from their offsets in the same tensor | Chosen. A wrong prediction costs one pull and changes no result. |

Median step in ms, with TLS. The versions alternated every four steps, at a load average of 37 to 49 on 32 cores, and single
samples varied by up to a factor of six.

| Model | 512: 0.1.0 | 512: new | 4,096: 0.1.0 | 4,096: new |
|---|---|---|---|---|
| Separate tensors | 46.0 | 48.3 | 97.3 | 100.8 |
| Columns of one tensor | 47.0 | 15.1 | 95.2 | 37.4 |
| Collection | 12.8 | 14.4 | 38.1 | 35.7 |
| One table | 8.6 | 8.2 | 34.0 | 31.1 |
| Client alone | 7.1 | 7.9 | 24.7 | 24.6 |

In another run, the prediction alone took the step with columns from 37.7 to 14.4 ms, and from 62.8 to 32.6 ms.

## The model's arguments

On a quiet machine, separate tensors were still the worst case, at three times the collection's step. The table gives each change alone,
switched off and on in one process: the step in ms, as the median and range of five alternating runs.

| Change | Model | 512: off | 512: on | 4,096: off | 4,096: on |
|---|---|---|---|---|---|
| Predict from the model's arguments | Separate tensors | 23.0 (20.7-25.0) | 9.5 (8.0-11.5) | 40.0 (37.9-41.1) | 25.2 (23.7-27.9) |
| Sum duplicate rows in C++ instead of `index_add_` | Collection | 9.4 (7.9-10.4) | 9.2 (7.0-10.2) | 27.0 (25.2-30.0) | 22.5 (20.6-25.6) |
| Queue a collection's own pull before its prefetches | With prefetch | 9.4 (8.2-11.4) | 6.7 (5.2-9.5) | 25.4 (21.9-28.3) | 22.0 (15.0-22.6) |

Prefetching had measured slower than not prefetching, which was put down to the missing tower. It was a bug: after one pass that was not
prefetched, each pass discarded the prefetch of the next, and so every step pulled twice.

Under activation checkpointing the prediction fails, and each module pulls for itself. `Dense` takes 1.3 ms more than its client calls
plus its computation, or 2.8 ms with a million parameters. About 1 ms of the latter copies and compares parameters to detect writes. It was left alone.

## Time in the modules

The weight without storage had made each module slower. Median step of the collection in ms, with the client's native calls
replaced by empty functions, on one core. Each row adds one change to the row above.

| Version | 512 | 4,096 |
|---|---|---|
| 0.1.0 | 2.6 | 17.2 |
| Weight and gradient without storage | 3.3 | 20.3 |
| Fewer conversions of the ids, and named tuples: within the noise | 3.5 | 19.1 |
| A hash table instead of `numpy.unique` | 3.3 | 16.6 |
| Prediction of columns, which a collection does not use | 3.2 | 16.1 |
| Shorter paths for the `detach` that autograd calls on each gradient, and for ids in an array | 2.8 | 16.4 |

The order of the pulled rows was expected not to matter. With `scale_grad_by_freq`, the result of training through
`functional.embedding_bag` changed with it, so that option still sorts.
