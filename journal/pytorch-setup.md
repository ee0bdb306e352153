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
- 24 workers that started together with 26 tables took 57 s, against 17 s for 0.3.0, because they kept fencing each other's session. With a claim before the
  session they took 17 and 11 s, against 14 and 12 s. Each figure is one run on an overloaded machine.

## Size

The estimate was 900 lines fewer for this part. The first version had 10 fewer: seven new files had 901 lines, and the others lost 911. Most of the old code was not
guessing, since fencing, drafts, the comparison of loads and the watching of entries are still needed. Sharing the proposal, loads and state entries between
embeddings and `Dense` removed about 80 more. A search for unused names found none, and one for duplicated lines only signatures and decorators. What remains is documented behavior:

| Feature | Lines |
|---|---|
| Setup: signature, claims, placeholders, the table record | 580 |
| Loads and their conflicts | 316 |
| State dictionaries of rows, tensors and optimizers | 496 |
| `Dense`: pulls, aliases, writes in a forward pass, buffers, the ranks' replicas | 1027 |
| `weight` as a tensor, and its edits | 751 |
| Embedding modules, collections and prefetching | 641 |
| One pull for separate modules | 186 |

Not tried, because each breaks a documented program: making the writes of a `Dense` collective, instead of keeping replicas (about 90 lines), and refusing
`backup = weight.data` before a replacement (about 30).

## Found by an independent, model-run check

- A `Dense` assigned its buffers without a job step, and skipped them if the batch's next push was applied. A batch without a push therefore counted twice. The
  assignment is now a numbered write.
- DDP's constructor emptied the signature of the other ranks. If one of them then loaded and stored first, every start of rank 0 raised. They now keep it, and claim nothing.
