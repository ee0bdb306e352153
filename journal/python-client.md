# Python client and PyTorch modules

## Where an embedding's gradient lives

`clip_grad_norm_`, `zero_grad` and `GradScaler` find gradients through `model.parameters()`, but a table has no local weight.

| Option | Outcome |
|---|---|
| A list of gradients in the module, with our own clipping function | Not built: PyTorch's functions would silently skip the embeddings. |
| A sparse gradient | Not built: PyTorch's clipping functions expect dense gradients. |
| A scalar parameter whose gradient is the norm | Not built: right for L2 clipping, silently wrong for value clipping. |
| A parameter that is resized to the touched rows, with stride 0 | Chosen. All of these work unchanged. |

A local optimizer that is given `model.parameters()` would then update that parameter, so global step hooks hide its
gradient. The first version failed with `step(closure)`, whose backward pass runs after the hook; the hook now wraps the closure.

A fixed tolerance of 2e-6 against plain PyTorch was wrong for Adagrad with value clipping: we differed by 1.7e-5, but
plain float32 differed from float64 by 9.3e-6. The test now measures that rounding error and allows four times as much.
Over nine cases the ratio is at most 1.9.

## Initial values of dense and pretrained modules

An `assign` in the constructor would erase training whenever a worker restarts, and check-then-assign races between
workers. Tables therefore start at a sentinel value, and workers check and assign under one shared worker id, whose
fencing makes the pair atomic. It needs no new message.

## Exit with blocked threads

CPython ends a daemon thread with `pthread_exit` when it acquires the GIL during finalization, which aborts in a
`noexcept` destructor. `python/native/gil.h` blocks the thread instead.

## The example

Its first eight-worker run was not concurrent: worker 0 had finished before the supervisor killed it. Workers now start
at a barrier, crashes follow worker 0's progress, and the tests require a restart.

## Overhead of the modules

With fifty tables the modules added 112 us per table to the client's time; local `torch.nn` takes 58 us per table. The
profile is flat. Microbenchmarks on one thread, best of 15:

| Operation | 128 ids | 2,048 ids | Decision |
|---|---|---|---|
| `functional.embedding`, forward and backward | 54 us | 180 us | Only for `scale_grad_by_freq` |
| `index_select`, forward and backward | 34 us | 113 us | Chosen |
| `numpy.unique` | 16 us | 32 us | Kept |
| `torch.unique` | 13 us | 33 us | No gain |

`prefetch` also converts each tensor once instead of twice. Neither change has been timed over a whole step.
