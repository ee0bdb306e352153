# Generated PyTorch programs with crashes

## Problem

Each test of a job covered one idiom and one crash point, and was written by the author of the rule that it tested. Most
earlier bugs were combinations. An independent, model-run check wrote `tests/python/test_generated_programs.py`.

## Options

| Decision | Rejected | Chosen |
|---|---|---|
| Expected result | The uninterrupted run, which shares any bug that needs no crash | The same statements on `torch.nn`, with all ranks' batches in one process. Losses are linear, so a repeated batch has the same gradients |
| Crash | An exception in the test's process: handlers still reach the servers, and other ranks stay in their collectives | A forked process for each rank: SIGKILL before a request, or an exception before a statement. A fork and exit took 0.1 s, and a whole run about 0.55 CPU-s |
| Points in the default run | All writes of one program and samples of ten: 11.4 CPU-minutes on a loaded machine | Samples of six programs. Nine took 4.1 to 7.2, with the load and the checks after each epoch. `CHAINPS_PROGRAM_SEEDS` selects all points |

A single-rank program makes about 400 to 550 requests, of which 90 to 135 write. Only those change what a SIGKILL leaves.

## What failed

- The first version compared only final values. A load after the loop, or a clamp, overwrites most errors in the rows. It now also
  compares after each epoch.
- `torch.set_num_threads(1)` before the fork left programs with BatchNorm at 3 to 6 CPU-s per run. `OMP_NUM_THREADS=1` gives 0.5.
- Stopping at the refusal for scaled learning rates left many crash points unchecked. The test now passes
  `restore_hyperparameters=True`, as the message says, and requires the right result.

## Mutations

The default seeds detect each of these changes to the library:

| Mutation | Detected as |
|---|---|
| `resume` applies the staged writes of `run_once` again | An undocumented `NotFoundError` |
| Repeated changes of `objects` are not undone | Rows of 1.125 instead of 0.75 |
| A repeated batch sends its last applied push again | A counter of 3 instead of 2 |
| All ranks resume the custom objects of rank 0 | A metric of 9 instead of 21 |

## What it found

- The buffers of a `Dense` counted repeated batches again.
- A rank under DDP could store a proposal with an empty signature, after which every start was refused.
- A load failed if an unrelated job was deleted meanwhile.

It cannot find bugs of control flow that depends on the rows, or of changed programs. Hand-written programs found those:
early stopping in a loop that starts at epoch 0, `requires_grad_` in `run_once`, and new learning rates behind a warm-up.
