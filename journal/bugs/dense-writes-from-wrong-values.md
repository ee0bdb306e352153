# Writes to a `Dense` started from the wrong values

**Found by.** An independent, model-run review of the fixes to the PyTorch connector. The last row was seen during those fixes.

| Symptom | Cause | Fix |
|---|---|---|
| Under DDP, a late rank applied a common write twice after `sync()` or `state_dict()` | Its pull included rank 0's write | Rank 0 sets a flag in the group's store before it writes, and a rank that finds it keeps its values until the step |
| After a restart, a `clamp_` that followed a repeated `mul_` had no effect | The job skipped the `mul_` on the servers, but not in the local copy | A skipped write is followed by a pull |
| With a prefetch, a write in `forward` erased every step | It was sent later, as an assignment from the prefetched values | `.data` and in-place methods are intercepted in `forward` too, and such a module ignores prefetches |
| `f"{p.data[0]:.3f}"` and `p.data[i]` under `vmap` raised; a copy of `Parameter(p.data)` was no parameter | The class of `.data` lacked these cases | It has them |
| After `.double().float()`, a write to a held gradient was lost, or one to its old `.data` took effect | An embedding replaced the gradient object, and a `Dense` did not convert it | The object is converted in place, as in `torch.nn` |

**Cost.** Under DDP, two round trips to the group's store for each parameter that is written between two steps. Until the next
step, other ranks may then lack other workers' pushes to it, and a write that only rank 0 makes. A forward pass that
uses a prefetch compares the parameters once more.

**Tests.** `tests/python/test_torch_dense_writes.py`; `test_job_progress.py`: `test_skipped_dense_write_*`;
`test_torch_distributed.py`: `test_requested_pull_omits_*`.
