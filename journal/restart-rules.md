# Restarts of a PyTorch job: a position instead of guesses

## Problem

A restart runs the code outside the batches again. Release 0.3.0 guessed, for each write and each local change there, whether it
was a repeat: by the factors of learning rates, by records of "later stages", by empty optimizer states. Two programs make the
same calls and need opposite results, so each fix broke another program; see bugs/regressions-of-pytorch-fixes.md.

The replacement has two rules. Writes happen only in a batch or in `run_once`. At the saved position, the objects return to their saved state.
Two amendments keep common programs working or safe, and were tried on an abstract model first (`tests/python/test_restart_model.py`:
one rank, 2,500 programs for each of two sets of operations, a crash at every point). Programs that are refused without a crash are not counted.

## Results of the model

| Programs | Crashes | Equal to the uninterrupted run | Refused | Wrong |
|---|---|---|---|---|
| Local changes, resets and `run_once` | 1 | 51,574 | 1,676 | 0 |
| The same | 2 | 1,124,828 | 49,022 | 0 |
| Loads, reads and `run_once` | 1 | 36,096 | 1,184 | 0 |
| The same | 2 | 772,792 | 123,752 | 0 |

With one rule omitted, on 1,024 mixed programs: 1,656 wrong runs if `run_once` is no position, 192 if a load is not recorded,
and 136 if training may follow a load.

**A load after the loop** holds only with that last rule. The library cannot know that the loop is over, so the load is admitted, and the next batch or
`run_once` is refused. I had expected that the record alone would do; but a restart repeats a load between epochs on top of later training.

**Undoing only repeats** gives no wrong result for an unchanged program. For a program that gains a change after `resume`:

| The program also changes that object between batches | Kept (no save yet) | Refused | Undone |
|---|---|---|---|
| No | 128 | 1,248 | 0 |
| Yes | 412 | 1,072 | 3,458 |

- The first version undid 40 in the first row too. After `break`, the difference from the last save includes batches, which made the object count as changed
  outside them. The model now does not count such a difference, which costs 80 more refusals. The product avoids those by taking new checksums when `break` finalizes
  its iterator, and refuses only if the program keeps that.
- The second row is inherent, and contains the most common deliberate change: a new rate for an optimizer with a scheduler. So hyperparameters are an entry of their own, with
  the stricter refusal: any change before the first `iterate_batches` raises, unless a scheduler has stepped or the values are those of the epoch's start.
  `restore_hyperparameters=True` switches that off for loops that scale a rate before each epoch.
- The model has one rank, and so missed that DDP broadcasts the buffers of rank 0 in its constructor and in an evaluation. That changes nothing at the first start, but does
  at a restart. A change to the state of rank 0 is therefore a repeat too.
- Rejected without a run: also accepting the state of the job's first start as a repeat. It would admit `metrics.reset()` before the loop, but undo a deliberate `optimizer.state.clear()`.

## How `run_once` is atomic

| Option | Verdict |
|---|---|
| Number its writes like a batch's, and run the function again after a crash | No new mechanism, but the second run reads rows that the first has changed, so local results differ |
| Write at once, with an undo log | The undo erases other workers' pushes |
| One push with the writes and the state | Needs a second path above the push limit, and a composition of several writes to one row |
| Stage the writes, commit with the save, apply each with its number | Chosen: one path, and `resume` completes it |

The staging table is separate and dropped afterwards, because rows cannot be deleted. Its name is random, since a superseded process can still drop a table.
The function's reads see its writes through an overlay of the client's session, so the modules need no code for it.

## Accumulation

The schedule deals units of consecutive batches, so a step has the same batches for any number of ranks. Each batch of a unit has its own range of job steps,
and a shorter last unit takes the last ranges. With one range per unit, its step would have another number than rank 0's, and a restart of a
wrapped embedding could skip it.

A gradient that a batch leaves is no error yet, because `zero_grad` may begin the next. A hook on the parameter looks at it before the next backward pass adds to it,
and the step raises if it was still there. A flag on the gradient would not survive DDP, which replaces gradients.

## Cost

The job's modules grew from 1,034 to about 1,480 lines, and the overlay has 130 more. The estimate had been a net saving. The deleted guesses were
shorter than what is new: staging, the gate, the history of changes and the ranks' own states.
