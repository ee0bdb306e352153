# Setup, later writes and states in chainps.torch

## Problem

Every worker runs a model's initialization at every start, so the library had to tell an initialization from an edit. It guessed: from three phases per
module, from whether the rows equalled an initialization's checksum, from whether a change was a multiple of the old values, and from the steps saved with a
state. Eight known issues remained, and most fixes had caused a regression, because two programs make the same calls and need opposite results.

## Options

| Question | Options | Choice |
|---|---|---|
| What does a repeated setup do? | Skip every write, which makes a script that edits trained rows do nothing. Refuse every write, which stops each restart. Record the first setup's operators | Record them, in a system table that checkpoints include |
| When is a proposal stored? | At each write, so others see half of it, and a failed start scales twice. When DDP or `resume` is called, which breaks `if job.is_new: load_state_dict()` after them. At the first use | At the first use |
| Whose proposal wins among ranks? | A collective at the first forward pass, which hangs if one rank evaluates alone. A claim at every write, which delays a lone rank by 10 s. A claim only at DDP's constructor, a broadcast or a load | The last. The claim is advisory, and the fenced session alone protects the rows |
| Which pushes may a load erase? | Those before the state's save, which needs the age of every entry, unknown after `torch.distributed.checkpoint`. Those before this process began to train | The second. A loader can no longer load a newer state over another worker's older pushes without `overwrite_server_rows()` |
| Who has trained a table before a restore? | A row per worker and table, which grows with each anonymous worker. A first trainer and a shared flag, whose read and write race. Blind writes to three of 64 rows | The last |
| How are in-place loads into a state handled? | Send them later, as before. Ignore them. Raise | Raise |

## Wrong guesses

- "A table with rows but no record is imported" also covers one that a module has created and raw pushes have trained, whose first `mul_` would then be skipped.
  A module therefore marks the tables that it creates or trains.
- "A `Dense` needs to store nothing before its setup ends." An old reproduction script pulled a tensor right after the constructor, and got zeros. The constructor
  now stores a placeholder, as for a padding row. It counts as unwritten while its checksum is unchanged, which is the one place where values decide.
- "A load that changes a table ends the setup at once." The next layer of the same `Dense`, and the optimizer's state, were then loads after setup.
  Loads stay part of the setup until it would have ended anyway.
- Buffers cannot be part of the signature. `reset_parameters()` of a normalization layer changes nothing at the first start, and DDP's broadcast writes to
  them only with several ranks, so either would make a restart raise.

## Cost

- A worker's first backward pass makes one write and flush per table, and three listings in all. Its first forward pass pulls each module's record.
- This part did not shrink the package, against an estimate of about 900 lines. Seven new files have 901 lines, and the others lost 911. Most of the old code
  was not guessing: fencing, drafts, the comparison of loads and the watching of entries are still needed. Deleting more would remove features, such as the
  wait for other ranks' pushes (about 200 lines) or the ranks' replicas of a `Dense` (about 90), which was not tried.
- A load inside `run_once` is committed without the compare-and-swap, so it reports a simultaneous push only afterwards.
