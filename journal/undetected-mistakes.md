# Which mistakes of a PyTorch program a job can detect

The manual listed eight mistakes that "no library can detect". An independent, model-run check refused the common form of five with a few lines each.

| Mistake | Rule now | What remains, and why |
|---|---|---|
| Other pretrained values | The signature has checksums of 64 rows of `from_pretrained`'s operand, of which a quarter must match | One checksum of all rows refused the restart of a program with random rows for unknown words. `copy_(torch.randn(...))` and `copy_(file)` are the same call, and the first must restart. Signatures of 0.4.0 have no checksum. |
| Another split or order | The record has checksums of 32 items, or of a `Subset`'s indices | Reading a custom dataset may be random, or open a file before the workers fork. A complete epoch is not compared, because resampling per epoch is correct. |
| `run_once` sets an attribute | Public scalars of the modules are compared | Globals and closures |
| The program's own average | Without DDP, `copy_` of an ordinary tensor into a gradient is refused | Nothing. It also refuses an edit through a buffer, which an earlier attempt had tried to keep. |
| A push outside the batches | Refused after the first save, for the tables that the job trains | Other tables, and an edit without a job |
| The same name and tables | None | It is exactly a restart |
| A new rate before a scheduler's step | [Copies of the schedulers](bugs/new-rate-before-a-scheduler-step.md) are stepped and compared | Custom schedulers |
| A crash during a swap | The restart raises before the second overwrite | The trained values are lost; see below, and [the later backup](swap-backup.md) |

A second check found that the items' checksums made sparse batches dense, and included tensors that objects cache at their first use. Both are fixed.

Refusing every push outside the batches was tried first. It broke the tests that store results, or train another model with the same client.

## The swap

Two earlier fixes tried to recover the values, and broke correct programs (bugs/swapped-values-lost.md). At the first overwrite, a swap and a permanent write are the same call.
They differ at the second. So a restart that skips an overwrite of a table, and then makes a new one in the same batch with no push in between, raises. It changes nothing, and
therefore raises at every restart, until the operator rolls back or accepts the values. Two permanent overwrites with a crash between them are refused too.
A crash in the middle of the first load leaves no job step, and is not detected.

Only buffering a batch's overwrites until its next push, as `run_once` does, would keep the values. That was not built: the buffer would have to share the job steps
of the batch and the ranks' write order. `run_once` and `copy.deepcopy(model)` are safe alternatives.
