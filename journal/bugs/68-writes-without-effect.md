# Some writes had no effect

**Found by.** Independent, model-run checks of the PyTorch connector, the docs and the clients.

| Write | Cause | Fix |
|---|---|---|
| Through a scalar tensor index | The index was a lookup, which copies | Without gradients it is a view |
| `set_` | It ran on a temporary copy | Refused |
| To `.data` of a state's entry | Only the version counter was watched | The next check compares a checksum; every check, for up to 64 KiB |
| To the entry of a tied embedding | Each module saved its own copy | They share one entry |
| To an alias or a state entry of a `Dense` | Every pull replaced the storage | A pull keeps unchanged storage, and a step updates aliased storage in place |
| `nn.init` of a layer that was added to a trained `Dense` | One checksum covered all layers | The worker that creates a tensor may still initialize it |
| The second half of an initialization that reads `weight` | The read published the first half | An untrained table's reads come from the draft |
| `optimizer.state.clear()` | The state is on the servers | The next step is refused |
| To `weight` under DDP, for a rank that had prefetched | Only rank 0 counted the write | Every rank does |

**Cost.** Two checksums per saved matrix. A step pulls a `Dense` at once if a parameter has an alias.

**An edit before the first forward pass** was ignored as an initialization. `weight.data.mul_(0.5)` is a common initialization
too, and its restarts must keep working. A first write that scales or adds is therefore refused only if the table is trained, and
its `initializer/NAME` session shows that no module has initialized it. Each such initialization now takes a step there.
If a module has, the program may be repeating that, and the trained values are kept, as documented. The same holds for a `Dense`,
which its constructor initializes. `forget-workers --inactive` keeps that session (forgotten-initialization.md).

**Tests.** `tests/python/test_torch_writes.py`, from `test_write_through_a_scalar_tensor_index_takes_effect_and_set_is_refused` on;
`tests/python/test_torch_distributed.py`: `test_write_invalidates_the_prefetch_of_every_rank`.
