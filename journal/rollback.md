# Rollback and retention

## Problem

In a model-run trial, 200 batches with flipped labels took an AUC from 0.74 to 0.29. Twenty minutes later no clean periodic checkpoint would have been left, and a restore ended every client.

## Retention

A rule keeps the *first* checkpoint of each interval. Keeping the last would need a checkpoint that an earlier pass has not yet seen as final, and "every nth" changes its meaning with the interval.
The default stays at two, because a server admits rows only while all retained checkpoints fit its disk: `["10m:12", "1h:24", "1d:7"]` would divide that capacity by about ten.

## Keeping the positions

The rollback is the [restore in place](restore-in-place.md), and a queue is rows, so positions return with the model at no cost. `--skip-data` is the hard part.

| Option | Verdict |
|---|---|
| The command copies the queues, and writes them back after the restore | Rejected: workers resume from the old positions in between, and its death loses them. |
| Restore without the queues, and let iterators wait for them | Rejected: a worker that starts meanwhile creates the queue, and repeats the stream. |
| Load the queues' tables from a second checkpoint, before the cluster opens | Chosen. The managers finish it like any restore. |

The second checkpoint has all tables, although few are loaded, because writers have no filter. 

## Clients

An iterator cannot catch what the body of its loop raises, so during an iteration the native client is wrapped. Returning zeros until the batch ends would have been simpler, but
would give a loop that evaluates wrong rows. The wrapper instead reconnects, repeats pulls, and skips pushes until the next batch. It is in Python because the C++ client has no means to replace a session
under calls in progress.

## Measurements

One run of `benchmarks/rollback.py`, with three servers and the worker on 6 cores of a busy virtual machine. Poisoned shards took the AUC from 0.7893 to 0.21, each rollback returned it to 0.7893, and the
same worker then trained on to 0.7917.

| Rows | With `--skip-data` | Without |
|---|---|---|
| 50 MB, on the machine's other cores | 2.5 and 2.0 s | 1.6 s |
| 4 GB | 26.3 and 26.6 s | 22.9 s |

That misses the goal of 10 s for 4 GB. The restore reads every file twice and sends each row through a chain, so the temporary checkpoint is the smaller part.

## Wrong guess

`--to 30m` first took the latest checkpoint of that age. An independent, model-run check rolled back twice, and got the poisoned checkpoint that the first rollback had undone. The catalog now marks those.
