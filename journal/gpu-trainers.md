# Lookups on a GPU, and TorchRec

**On an H200 a DLRM trains 3.0 to 3.6 times the samples per second of 0.3.0, and a fifth of those with local tables.** The design was written
without a GPU. `tests/python/test_torch_cuda.py` also runs its code with CPU tensors.

## The problem

From the code of 0.3.0: with CUDA weights, each table made about five blocking copies per step from pageable memory (ids out twice, indices in,
rows in, gradients out), so 130 for a DLRM. The host deduplicated the ids, and `step()` waited for its push. An independent, model-run
study also listed suspected wrong values.

| Suspect | Change |
|---|---|
| `index_add_` rounds each partial sum in half precision, in a random order | On CUDA, the kernel of `torch.nn.Embedding` sums the rows |
| A state's rows are on the CPU, so a moving average over states raises | On the device up to 64 MiB. Always doing so could fill a GPU with the tables that do not fit it |
| A write through `.data` to a CUDA state entry is not detected | The checksum covers those entries too |
| `offsets` and weights that stay on the host raise | They are moved |
| A CUDA graph would record one batch's rows | Refused |

## The design

- The weight's device selects the path, not that of the ids. A loader's batch is usually prefetched on the host and used on the device, and both must match.
- One collection is deduplicated by two calls of `unique`. The first replaces 64-bit ids by ranks, which leaves room for the table's index in a key.
- A prefetch matches by `torch.equal` with a copy of the ids. A tensor's identity and version would save that synchronization, but miss writes through `.data`.
- The copies block. 45 MB take about 1 ms at PCIe 5 rates (computed), and any stream may then read the result. `record_stream` covers a prefetch on another stream.
- No thread of its own overlaps pushes: [`max_pending_steps`](pending-steps.md) does.

## What ran, on CPUs

- The study's 70 idioms, with the device path forced: the same 68 pass as with 0.3.0. In the other two, CPU `torch.nn` is the inexact one.
- `test_torch.py`, `test_torch_idioms.py` and `test_torch_errors.py` pass with it forced. Seven tests of `test_torch_columns.py` fail then; they count calls of `pull`, and this path calls `pull_async`.
- TorchRec's source at 4c5e91e, with stubs for FBGEMM: `DLRM` and `DLRM_DCN`, weighted and not, equal its own collection after 20 steps, and
  `examples/dlrm/train_torchrec.py` reaches an AUC of 0.73.
- With 26 tables and a batch of 16, a step costs 13 ms of CPU time on a busy machine, against 2.9 ms with local tables. That fixed cost per table is the next limit to expect.
- Steps on CPUs: the trainer thread's median CPU time in `benchmarks/torch_step.py` (batch 512, three alternating runs on an overloaded machine) is 9.95, 9.46, 9.70 ms
  for 0.3.0 and 9.50, 9.77, 10.21 now with a collection; 10.07, 9.41, 9.48 and 10.05, 11.30, 10.46 with columns, which may be a slowdown. Wall times varied twofold between equal runs.

## What ran, on a GPU

71c44c4 with PyTorch 2.11, on one H200 and 16 Xeon cores, which also ran three servers of four threads with TLS. These are single runs.

- All 78 of the study's checks pass, with NCCL, streams, autocast and `torch.compile`. No value was wrong.
- 40 of the project's 41 tests passed. The other expected the float32 gradient of a frequent id to be bitwise repeatable. PyTorch's kernel uses atomic additions
  for few distinct ids unless deterministic algorithms are on (its pull requests 172454 and 187682), and `torch.nn.Embedding` has that kernel too. The test now turns
  them on.

| `benchmarks/dlrm_step.py` | Samples/s | Step, ms | Kernels, ms | GPU idle |
|---|---|---|---|---|
| Local tables | 2,462,000 | 6.7 | 2.7 | 59% |
| 0.3.0, `plain` | 125,000 | 131.0 | 4.8 | 96% |
| 0.3.0, `prefetch` | 156,000 | 105.0 | 4.8 | 95% |
| `plain` | 300,000 | 54.5 | 5.3 | 90% |
| `prefetch` | 383,000 | 42.8 | 5.4 | 87% |
| `window2` | 408,000 | 40.2 | 5.4 | 86% |
| `window2+bfloat16` | 434,000 | 37.7 | 5.5 | 85% |

A second, instrumented run of `window2` took 31.3 ms per step, so runs differ by more than the distance to the target. The trainer's thread never waited for a pull:

| Part of its step | ms |
|---|---|
| The backward pass | 10.0 |
| The tables' forward pass, with 2.2 ms for 52 calls of `torch.equal` | 7.8 |
| The prefetch: deduplication 1.3, `pull_async` 3.1 | 5.4 |
| The optimizer: the copy to the host 1.4, `push` 3.4 | 5.2 |
| The tower's forward pass | 1.4 |

**The host's calls per table are the limit**, not the servers. The whole machine used 295 ms of CPU time per step, which would allow 18 ms.

## One pooling call

`fused_bags.py` pools all `EmbeddingBag` modules of a collection that have equal settings in one autograd function, and compares a prefetch's ids in one call.
With it, all 52 tests of the project and the study's 78 checks pass on an H200. Three runs, alternating with 0.3.0, in thousands of samples per second:

| | 0.3.0 | With one pooling call | Ratio of medians | GPU idle |
|---|---|---|---|---|
| `plain` | 106, 118, 119 | 377, 392, 392 | 3.3 | 93% |
| `prefetch` | 156, 172, 149 | 472, 489, 438 | 3.0 | 91% |
| `window2` | | 583, 559, 564 | 3.6 of `prefetch` | 90% |
| `window2+bfloat16` | | 704, 667, 674 | 4.3 of `prefetch` | 87% |
| Local tables | | 2,965, 2,757, 2,624 | | 54% |

By itself it gains 1.2 to 1.5 times over the single runs above, which were on another lease of the machine. The idle share rose, because the kernels now take 3.0 ms instead of 5.4.

- An unused output must give its table no gradient, because Adam would step rows of zeros. PyTorch still calls that weight's post-accumulate hook, which must ignore it.
- Invalid offsets would read another table's ids, so they are checked first.
