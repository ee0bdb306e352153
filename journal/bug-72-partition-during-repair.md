# A partition during a repair stalled a connected chain

Found by an independent, model-run check of the core, in two forms.

| Symptom | Cause | Fix | Test in `Partition` |
|---|---|---|---|
| Two members that were cut from their joiner were evicted and readmitted once a second | An evicted chain keeps serving in its epoch, but that epoch needed the joiner | Evicted members that hear each other get an epoch without the joiners that they cannot reach | `TwoMembersThatAreCutFromTheirJoinerKeepServing` |
| Of three servers, the isolated one was kept, and kept out both others | Two servers cannot tell which is isolated, and admission requires a connection to the working ones | A stalled minority no longer blocks admission, and servers that wait for it count when the end of a link is chosen | `AnIsolatedServerDoesNotKeepOutTheTwoOthers` |

In single runs of the reproductions, the longest call took 1.0 s in the first form, and training resumed after 1.2 s in the second.

**Cost.** The dropped joiner's copy starts again after the partition, and the range syncs to disk meanwhile.

**Not covered.** Joiners are still chosen without regard to cuts. By reading, a sole member on the evicted side gets none from its own side.
