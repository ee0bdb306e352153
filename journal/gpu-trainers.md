# Lookups on a GPU, and TorchRec

**Nothing here has run on a GPU.** Every request for one failed, so the target of three times the samples per second is unmeasured, and the
CUDA branches are untested. `tests/python/test_torch_cuda.py` runs the same code with CPU tensors, and skips the rest.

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

Not built: one pooling call for all tables. In `EmbeddingCollection` it changes results, because an unused output would get rows of zeros, which
Adam steps. In `EmbeddingBagCollection` it is safe, and I guess that it saves 9 ms of launches per step, but on CPUs the study found it slower, and I could not measure it.

## What ran, on CPUs

- The study's 70 idioms, with the device path forced: the same 68 pass as with 0.3.0. In the other two, CPU `torch.nn` is the inexact one.
- `test_torch.py`, `test_torch_idioms.py` and `test_torch_errors.py` pass with it forced. Seven tests of `test_torch_columns.py` fail then; they count calls of `pull`, and this path calls `pull_async`.
- TorchRec's source at 4c5e91e, with stubs for FBGEMM: `DLRM` and `DLRM_DCN`, weighted and not, equal its own collection after 20 steps, and
  `examples/dlrm/train_torchrec.py` reaches an AUC of 0.73.
- With 26 tables and a batch of 16, a step costs 13 ms of CPU time on a busy machine, against 2.9 ms with local tables. That fixed cost per table is the next limit to expect.
- Steps on CPUs: the trainer thread's median CPU time in `benchmarks/torch_step.py` (batch 512, three alternating runs on an overloaded machine) is 9.95, 9.46, 9.70 ms
  for 0.3.0 and 9.50, 9.77, 10.21 now with a collection; 10.07, 9.41, 9.48 and 10.05, 11.30, 10.46 with columns, which may be a slowdown. Wall times varied twofold between equal runs.

On a GPU, run `tests/python/test_torch_cuda.py` and `test_torch_bag_collection.py` first. Then alternate `benchmarks/dlrm_step.py local plain prefetch` of 0.3.0 with its default variants.
