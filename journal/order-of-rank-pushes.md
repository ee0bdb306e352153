# Waiting for the pushes of other ranks

## Problem

With DDP around only the local layers, each rank pushes its own rows, and a step has no barrier. A read or load of a `weight` after the step must
still include every rank's push. Three mechanisms told when: the other workers' `last_step`, a count of the optimizer steps that each shares with this rank, and
a report in the process group's store for the cases in which `last_step` counts something else (other pushes, threads, writes of a job, anonymous workers that have exited).
Each had been added for a counterexample to the previous one.

## Options

| Option | Verdict |
|---|---|
| A barrier in each step | Not run. It would make the ranks wait for the slowest one's push, for the sake of a rare read |
| Only the store's report, written in each step | Not run. The store is gone after `destroy_process_group()` or the exit of its host, which is when a program saves its model |
| A mark inside the step's push | Chosen. It is atomic with the gradients, so nothing needs to be inferred |

The mark is a row of the system table for each table and worker, and holds the worker's `last_step` at the backward pass plus 1. A random number per pass
would not do: a rank that has joined, or is in another group's pass, would wait for a number that has been overwritten.

The change removed 114 lines of `chainps.torch` and 18 of the client. The tests of all earlier counterexamples pass; the one that delayed the store's report now only pushes from a thread.
It costs 128 bytes per table in each such push, and a new worker's first step needs memory for its marks.

The worker's CPU time per step, in ms, in three alternating runs of 200 steps on 32 cores at a load average of 100, so differences below 1.5 ms are noise.
The model has 26 tables and batches of 512, or is a `Dense` of 130,000 parameters:

| | Release 0.3.0 | Afterwards |
|---|---|---|
| Without a job | 19.6, 20.9, 19.0 | 18.8, 20.5, 20.5 |
| In a job | 20.0, 21.1, 18.7 | 20.6, 26.3, 19.7 |
| `Dense` | 10.0, 8.7, 10.1 | 10.5, 11.4, 10.2 |
| Two ranks, DDP around the tower | 40.1, 41.5, 38.6 | 41.3, 40.9, 42.3 |

The job's own time between two batches had grown from 0.30 to 0.65 ms, by the search for remaining gradients. Skipping the parameters that were pushed gave 0.43 ms in one run.

## What remains of the size

The aim was a package 800 lines smaller than the 6,891 of release 0.3.0. Lines of the parts for jobs, gradients and optimizers after this change:

| Feature | Lines | Why it stays |
|---|---|---|
| The job's loop, position and `run_once` (`job.py`, `job_ranks.py`, `batches.py`, `loop_tracker.py`, `padding.py`) | 776 | Rules 4, 5, 7, 8 and 10 |
| Its record, store and staging | 370 | The stored formats 1 to 4 |
| Its objects, and telling repeats from new changes | 329 | Rule 5, with a refusal instead of a warning |
| Its gate, and gradients across batches | 221 | Rules 4 and 8, and the load after the loop |
| The sparse gradient tensor | 368 | Clipping and `GradScaler`. Tracking a rank's own gradient through flat views and concatenations took 70 more, and is now one refusal |
| DDP's exchange, the norms of the average, and the order of ranks | 519 | Rule 9 |
| Optimizers, their state and layout | 583 | Documented behavior, including wrapped and local optimizers |
