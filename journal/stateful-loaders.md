# Stateful loaders: save only states that precede a batch

## Problem

`state_dict()` and `load_state_dict()` have no common meaning at the ends of an iteration. The tests' own loader had one meaning, and the real ones have others:

| Loader | State before its first batch | After a loaded final state |
|---|---|---|
| `StatefulDataLoader` | Current after `iter()`, and the previous epoch's before | Begins again |
| The same with `StatefulDistributedSampler` | The previous epoch's, even after `iter()`: the sampler is a generator | Yields nothing once |
| `nodes.Loader` | Current after `iter()` | Begins again, also from the state after the last batch |
| Hugging Face `IterableDataset` | The previous epoch's | Yields nothing, in every later epoch without `set_epoch` |
| A source that continues across epochs | Current | Continues, and needs that state |

Only a state between two batches means the same for all.

## Options

All but the last were rejected by reading the packages' source, without a run.

| Option | Verdict |
|---|---|
| Take the first state after `iter()` | Stale for generators |
| Load nothing for a complete epoch | A continuing source would repeat its data |
| Store the first batch with the state after it | A batch may be any object, and a save holds only plain data |
| Replay the previous epoch's end before each start | Wrong if the program iterates over the loader itself, as to infer a shape |
| Read one batch ahead at each save, and replay from the last state that a batch has followed | Chosen |

A restart reaches the end of an epoch, or a `break`, by reading at most `save_interval` batches again. The loader is then as in an unbroken run.

The first batch has no trustworthy state. Its save holds checksums of that batch and of the state after it. A restart loads the state, and begins a second iteration if neither
matches. If that fails too, it raises. A save follows the first batch, so only that batch depends on this.

## What failed on the way

- With workers and a random augmentation, neither checksum matched, because each iteration draws a new `_base_seed`. The state's checksum omits it.
- torchdata 0.11 counts the skipped batches of a stateless dataset twice, so the second restart skipped too many. Correcting the iterator's counter worked only without
  workers. The reader now measures the error after a load, and subtracts it from later states.
- Hugging Face keeps a loaded state. Detecting that from the batches would fail with a random `map`, so the reader clears it with `load_state_dict({})`.
- A later check put a `nodes.Loader` into `objects` too. After that `state_dict()`, its next iteration ignores a loaded state, so the reader first discards one.

## Cost and limits

One more save per epoch. After a load, torchdata draws other permutations for later epochs than an unbroken run, each still complete.
A state that omits a shuffle buffer, as Hugging Face's does, loses those samples. A job cannot tell that from an augmentation.
