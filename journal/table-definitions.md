# Altering a table: one push, one definition

## Problem

A table's hyperparameters were fixed at its creation, and a changed `eps` was a `ConflictError` without a remedy. A push is staged
on many ranges and applied later, and an alteration reaches the ranges at different times. If each range simply switched at a log
entry, one push could decay half of its rows with the old `weight_decay` and half with the new.

## Options

None of the rejected ones was built, so they have no measurements.

| Option | Verdict |
|---|---|
| Put all hyperparameters into each section, like the learning rate | 48 more bytes per table and request, for a value that changes a few times a month. Other workers would never learn of a change. |
| Name a version, accept old ones, and let replies advertise the newest | No refusal, but a push after `alter_table` could still meet the old definition, for as long as that worker only pushes. |
| Stop all pushes with a barrier, then switch | One slow worker blocks the cluster, and a dead caller leaves it blocked. |
| **Name a version; refuse old ones when staging; keep old ones for applying** | Chosen |

The version takes two of a section's four reserved bytes. The refusal carries the new record, and reuses the recovery that a fenced
worker runs anyway: that either finds the push complete under the old version, or drops all of it. Each worker pays one recovery per
alteration, which is why a learning rate schedule still belongs in the push.

## Details that were first wrong

- A range needs old versions for as long as a fragment is staged or a checkpoint replays it. A bounded history would be unsafe, so
  the record keeps them all. Storing that record in each catalog change would have been quadratic, and 200 versions would have filled an
  etcd page, so a change has one version and the registry folds them. A manifest keeps 17, because a restore writes all tables to one record.
- Log entries have no format version, and the `kCreateTable` entries of three releases hold the old `TableRecord`. The operation
  therefore has a new number.
- Comparing a `create_table` with whole earlier versions refused a PyTorch module that states its optimizer and omits the policy, after an
  operator had changed both. The two are now compared separately.
- Whether a section's learning rate was the default cannot be told from its value, since a scheduler may pass the same number. A flag says so.

## weight_decay

FBGEMM (`codegen/genscript/optimizers.py`) has it for row-wise Adagrad, with the modes L2 and DECOUPLE, and for Adam, where it is always
decoupled. Its default mode ignores `weight_decay`; here the default is L2, since an ignored argument would be a silent error. Both modes reduce to a
change of the gradient or of the values before the ordinary step, so one function also gives SGD and Adagrad the results of `torch.optim`.
Tables without decay run the same code as before.
