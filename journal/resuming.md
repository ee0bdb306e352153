# Resuming a PyTorch job, and state dictionaries

## Problem

The rows survive a worker's crash, but its tower, optimizer, scheduler and data position do not. Resuming at `last_step`
deadlocked DDP, whose ranks stop at different steps, and restarted the schedule (learning rate 1.0 instead of 0.049 at
step 301). Resuming at the tower's own checkpoint applied 58 of 320 batches twice. `state_dict()` had no rows.

## Resuming

| Option | Outcome |
|---|---|
| Roll the rows back to the tower's checkpoint | Rejected without a trial: it discards acknowledged pushes, and reloads the whole model for one worker's crash. |
| Save the tower after every step | A save takes 10 ms for 1 MB, 35 ms for 10 MB and 600 ms for 100 MB, and ranks can still stop one push apart. |
| Tower in files | Rejected without a trial: it needs a shared file system, and a restore needs a file at least as old as a cluster checkpoint that the job does not know of. |
| **Tower in a table, and repeated batches without their pushes** | Chosen. Every cluster checkpoint has a tower that fits it. |

The times are medians of seven saves to three local servers on a busy 32-core machine.

The step of a push encodes its batch and its number within the batch, so the session records, which are already
replicated and checkpointed, say what to skip. That adds nothing to a push. A progress row in each optimizer push would
not have covered direct pushes. Counting the pushes since the save would be shifted by any push outside the loop.

A checkpoint's cut was not causal: a range learned a worker's commit only from that worker's requests, so a cut could
hold the save of rank 0 without an earlier push of rank 1. `sync()` now carries the commit to every range, and each save
is enclosed in two of them.

## State dictionaries

Saving only a digest and refusing to load over other rows was the smaller change, but most training scripts save and
load a state. It therefore holds the rows, which needed a listing of stored ids and a write of optimizer state. Loading
then becomes the dangerous direction: one restarted worker could undo the pushes of all others. So a state records the
workers' steps, and a load is refused if another worker has advanced. Rewinding `last_step` with the rows was dropped,
because safetensors and `torch.distributed.checkpoint` lose the recorded step, and either guess loses or repeats batches.

Wrong guesses about `torch.distributed.checkpoint`, each found by running it:

- An object that pickles as a dictionary is flattened by `async_save`, which copies it first, and is then unloadable.
  `cpu_offload` rejects any unknown class. A tuple subclass passes both.
- It stores a loaded entry of an optimizer under the key `"0"`, beside the current one under `0`. Reading the latter
  silently kept the live optimizer state.

Adding state assignments to the simulator's workload showed that the checkpoint reader rejected a staged one.
