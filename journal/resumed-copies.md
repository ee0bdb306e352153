# Copies and checkpoints that resume

## Problem

Every epoch restarted a copy, and any failure restarted a checkpoint. A server of 100 GB needs about a minute for either, and may never get one.

## Copies

| Option | Drawback |
|---|---|
| The joiner offers its cursor, and the tail waits for that | Adds a round trip to every failover, and a second way to start a stream. |
| A new stream as before, which adopts the old rows (chosen) | Sends the sessions again, and up to one window of rows. |

The old copy applies its retained entries up to the new stream's start. If the old tail was ahead of the new one, the new copy first catches up. Then
they exchange their tables, and an echo tells the tail the cursor. This needs consecutive epochs with the same joiner, since only then was every
applied entry echoed by it.

The first version lost an update in one of 1,500 simulator seeds. A stream that had adopted the rows was interrupted before its staged fragments
had arrived, and the next epoch applied its retained entries, one of which committed such a fragment. A copy without all fragments now keeps no entries.

`benchmarks/large_copy.py repair --mib 3000` pauses a neighbour for 0.6 s every 3 s. The repair copied 1.01 times the replica in 10.7 s, and 3d58bc7 2.10 times
in 14.9 s. With a pause every 1.5 s it copied 1.11 times, catch-ups included. These are single runs on a loaded machine, whose disk had no room for the limits of 15 GB. A later attempt
with 74 GB of free disk was refused at 9.8 GB per server, so 15 GB has still not been run.

## Checkpoints

A range's file depends on no other until the cut, so during the scan the coordinator follows the map. A range keeps its writers while they all remain members. Otherwise
its current members, or its head with shared storage, write it, and the survivors keep their files. A server rescans a file whose replica was replaced. The cut takes
a few round trips, so a failure during it still restarts the attempt. So does a task that fails without its server being evicted within 2 s.
