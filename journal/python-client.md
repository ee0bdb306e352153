# Python client and PyTorch modules

## Where an embedding's gradient lives

`clip_grad_norm_`, `zero_grad` and `GradScaler` find gradients through `model.parameters()`, but a table has no local weight.

| Option | Outcome |
|---|---|
| A list of gradients in the module, with our own clipping function | Not built: PyTorch's functions would silently skip the embeddings. |
| A sparse gradient | Not built: PyTorch's clipping functions expect dense gradients. |
| A scalar parameter whose gradient is the norm | Not built: right for L2 clipping, silently wrong for value clipping. |
| A parameter that is resized to the touched rows, with stride 0 | Shipped in 0.1.0. Clipping worked, but generic code took it for the weight: `nn.init` and `backward(inputs=...)` did nothing, and DDP failed. |
| A weight and a gradient of the full shape without storage, through `__torch_dispatch__` | Chosen. An operator that nobody foresaw runs on the real rows, or raises if they are too many. |

A local optimizer that is given `model.parameters()` would update that parameter, so global step hooks hide its
gradient. The first version failed with `step(closure)`, whose backward pass runs after the hook; the hook now wraps the closure.
Removing the parameter from that optimizer looked cleaner, but programs rely on its `zero_grad()` and on
`scaler.unscale_()` of it reaching the rows. The gradient instead records whether it was unscaled and pushed.

After the redesign had passed its first differential tests, about 50 further idioms were tried. Several still gave a wrong
result silently, among them `torch.jit.trace`, `backup = p.data; p.data = other; p.data = backup`, tied weights in a
collection, and a gradient reassigned between `unscale_` and `step`. All but one now work or raise; an alias of a `Dense`
parameter's `.data` that is kept across steps is an ordinary tensor, which nothing can intercept.

A second search, with about 60 idioms, found four more silent differences: `model.apply(init)` skipped the modules, because
they were not instances of `nn.Embedding`; `broadcast` and `all_reduce` wrote to a temporary copy; and two ranks that loaded
the same state at once could reset the optimizer state. `deepcopy` now returns local modules. A copy that shares the table
would follow later training, and one with a new table would leave a table behind for every best model.

A fixed tolerance of 2e-6 against plain PyTorch was wrong for Adagrad with value clipping: we differed by 1.7e-5, but
plain float32 differed from float64 by 9.3e-6. The test now measures that rounding error and allows four times as much.
Over nine cases the ratio is at most 1.9.

## Initial values of dense and pretrained modules

An `assign` in the constructor would erase training whenever a worker restarts, and check-then-assign races between
workers. Workers therefore check and assign under one shared worker id, whose fencing makes the pair atomic.

| What is checked | Outcome |
|---|---|
| Whether rows equal a sentinel initializer | Shipped in 0.1.0. bfloat16 pulls rounded the sentinel, and it made the definition differ from that of an imported or reopened table. |
| A count of initial writes, in another table | Not built: it appears in exports, and `trunc_normal_` makes a number of writes that depends on the data. |
| Whether the servers store the row | Chosen. Writes collect in a local draft, so no worker starts from half an initialization. |

`Dense` assigns in its constructor, and a later `nn.init` on any worker must know that those values are untrained. The
step of that assignment holds their checksum. At first an embedding of the same name shared the session and advanced the
step; the test with eight racing workers found it.

## DistributedDataParallel

Averaging exactly needs every rank's rows on every rank: 1 GB per step for 2,000 ranks of 2,048 rows of 64 values. So that
is done only for modules inside the wrapper. For the others, ranks exchange norms at the end of the backward pass. A
collective inside the norm operator would be simpler, but would deadlock when only rank 0 logs a norm.

## Exit with blocked threads

CPython ends a daemon thread with `pthread_exit` when it acquires the GIL during finalization, which aborts in a
`noexcept` destructor. `python/native/gil.h` blocks the thread instead.

## The example

Its first eight-worker run was not concurrent: worker 0 had finished before the supervisor killed it. Workers now start
at a barrier, crashes follow worker 0's progress, and the tests require a restart.

## Overhead of the client

    ./dev build release step_benchmark && ./dev run python benchmarks/python_overhead.py

One worker pulled and pushed 1,536 + 512 rows of 64 values in a closed loop, against eight local servers with 64 ranges and three
replicas, without TLS, on a 32-core AMD EPYC virtual machine. In five alternating runs, the median step took 1.26 ms (1.19 to 1.33) from C++, and
1.39 ms (1.27 to 1.45) from Python.

## Overhead of the modules

With fifty tables the modules added 112 us per table to the client's time; local `torch.nn` takes 58 us per table. The
profile is flat. Microbenchmarks on one thread, best of 15:

| Operation | 128 ids | 2,048 ids | Decision |
|---|---|---|---|
| `functional.embedding`, forward and backward | 54 us | 180 us | Only for `scale_grad_by_freq` |
| `index_select`, forward and backward | 34 us | 113 us | Chosen |
| `numpy.unique` | 16 us | 32 us | Kept at first; see [separate-modules.md](separate-modules.md) |
| `torch.unique` | 13 us | 33 us | No gain |

`prefetch` also converts each tensor once instead of twice. Neither change has been timed over a whole step.
