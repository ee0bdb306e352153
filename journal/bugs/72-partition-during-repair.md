# A partition during a repair stalled a connected chain

Found by an independent, model-run check of the core, in two forms.

| Symptom | Cause | Fix | Test in `Partition` |
|---|---|---|---|
| Two members that were cut from their joiner were evicted and readmitted once a second | An evicted chain keeps serving in its epoch, but that epoch needed the joiner | Evicted members that hear each other get an epoch without the joiners that they cannot reach | `TwoMembersThatAreCutFromTheirJoinerKeepServing` |
| Of three servers, the isolated one was kept, and kept out both others | Two servers cannot tell which is isolated, and admission requires a connection to the working ones | A stalled minority no longer blocks admission, and servers that wait for it count when the end of a link is chosen | `AnIsolatedServerDoesNotKeepOutTheTwoOthers` |

In single runs of the reproductions, the longest call took 1.0 s in the first form, and training resumed after 1.2 s in the second.

**Cost.** The dropped joiner's copy starts again after the partition, and the range syncs to disk meanwhile.

## A sole member

**Found by** the simulator's `CutDuringRepair.StopsNoTrainingWhileItLasts`, which failed in 15 of 120 runs with two crashes.

A range's only member was evicted with the smaller side of a cut, while its joiners were on the other. It may not serve alone, so it was
readmitted and evicted every 2 s, and training stalled until the cut ended. Evicted servers now survey each other, and such a member gets
a joiner from its own side. All 120 runs then had no call of over 2 s. It was not tried on real processes.

**Cost.** That joiner becomes a member only once it is admitted again, and the range syncs to disk meanwhile.
