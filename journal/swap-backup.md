# A backup for values that a batch swaps out

## Problem

A program copies its trained values, overwrites them with a moving average, evaluates, and restores the copy. A crash in between left the average on the servers, and the copy
died with the process. At the first overwrite, a swap and a permanent write are the same call. [Two fixes](bugs/swapped-values-lost.md) had broken correct programs.

## Options

Only the last was built; the others were rejected by argument.

| Option | Objection |
|---|---|
| Buffer overwrites until the next push or flush | An acknowledged load is lost in a crash, and other processes do not see it, without any fault. |
| Refuse an overwrite that follows a copy | It refuses "save the last weights, load the best". |
| At the restart's second overwrite, substitute the old values if it changes nothing | Tied weights load one table twice, which looks the same. It misses a crash inside a load. |
| Back up the table, restore it in `resume`, and make the batch's writes again | Chosen. It needs no guess, because a repeated permanent write is right too. |

## What differs from the first fix

That also undid writes, and had three regressions.

| Regression | Now |
|---|---|
| A write that the restart omits was lost | Only an overwrite that follows a copy of the table (`clone`, `to`, `copy_`, `state_dict`) since the last push begins a backup. If a restart omits that one, the result is that of a crash just before it. |
| The undo erased other workers' pushes | The backup has their last steps. If one has grown, or the job has pushed since, nothing is undone, and the second overwrite raises as before. |
| The log kept its memory, and waited for a manager | The backup is a table that the end of the batch drops. Without memory, or after 2 s without a manager, the write proceeds with a warning. |

Once a backup has begun, each table joins it before its first write, so all later writes of the batch can be made again. A load of optimizer state, a write outside the batch,
and `run_once` drop it. After [a normal `close`](bugs/orderly-exit-completes-unfinished-work.md), it is restored only if the program continues that epoch. `tests/python/test_job_swap_backup.py` interrupts a swap before each of its writes.
Four workers with 60,000 rows, a `Dense` and local layers were also killed 25 times at random moments after the start of a swap, with tied weights, pending steps, bfloat16 and
unbounded ids. 14 restarts restored a backup, and all counts were exact. That run found that `copy.deepcopy` and `clone` of an unbounded table's entry returned the entry itself,
so an edit of the copy changed the program's backup. They now copy (`test_edit_of_a_copy_of_stored_rows_keeps_the_original`).

## Cost and limits

A swap transfers the stored rows twice more, and the servers hold 1.33 times their size meanwhile. No other batch sends anything more.

With several ranks, a load is no collective call, so one rank may overwrite while another still backs up. Such a job still raises at the restart.
Without a job, nothing says that a restart will repeat the overwrite, so neither the old nor the new values are always right, and the bug is open.
