# A restarted range is synced until a checkpoint

**Problem.** With memory durability, the first epoch after a restart outdated the files of the stop. A crash of all servers before the next periodic checkpoint, up to
600 s later, lost everything since the previous one, or the whole model. The launcher covered its own servers with a backup of etcd and their directories, which had
[six defects](bugs/crash-during-recovery.md) and could not work on several machines.

## Options

| Option | Result |
|---|---|
| Write a checkpoint from the rebuild targets before any is promoted | Withholding the promotion survived three rounds of SIGKILL in a prototype. But it needs a second way to compute a cut, from staged and retained entries. Workers wait for the whole checkpoint, one missing range blocks all, and local storage would have one copy instead of three. Not built. |
| Promote, refuse workers, and return to the stop's configuration after a crash | Barriers and session recoveries still append entries, so log indexes would be reused. Not built. |
| Take a checkpoint soon after the restart | Shortens the interval without closing it. |
| **Sync every epoch until a checkpoint** | Chosen. |

The last had been tried and dropped, because three tests on disks that hold one save timed out, and because the map had no field to end it. Both reasons are gone: a server
now holds at most half of its disk, and the format version changed anyway.

## The rule

A rebuild from files stores the next map version in `RangeConfig::awaited_checkpoint_version`. `record_serving_epoch` syncs every epoch while it is set, and a checkpoint that began
in that version or later clears it. Recovery after a crash is the existing rebuild from synced files. So the guarantee is stronger than was asked: the pushes since the restart
survive too, workers wait only for their ranges, and a failing checkpoint costs latency instead of availability.

Three things were new, because a synced range used to lack a member:

- It counts as repaired once all three members have a snapshot of its epoch. It then forgets its former members, so drains work, and the files of the stop are deleted.
- It does not split, since synced files cannot be divided.
- A participant whose writes fail is evicted. Otherwise it would stall the range, and with it the checkpoint that ends the syncing.

Such a range is never reported lost for crashes alone. An operator who saw that would restore an older checkpoint.

**Cost.** A restart writes three snapshots of each range and one checkpoint, and pushes have the latency of a sync until then. I did not measure it.

## What failed

The first scenario, four power losses in a row in each epoch of a restart, stalled on its eighth seed. Two losses came 0.2 s apart, and the managers made spares of the second generation,
already dead, the joiners of an epoch. The next processes had deleted those spares' start markers, since no range named them yet. The rebuild could then not tell that they had
logged nothing, and waited for an operator. Markers now stay while the map lists their server as available. The scenario then passed 1,600 runs, half of them with the managers' power cut too.

Random seeds draw the checkpoint's delay from 1 ms to never, and cut the power of all servers while every range awaits one.
