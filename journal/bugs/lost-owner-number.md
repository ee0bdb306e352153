# A power loss that took etcd refused a restarted worker

- **Found by** reading the code, and reproduced in the simulator.
- **Symptom.** A worker connected just before the power loss. Its next process failed with "a newer client has connected".
- **Cause.** The ranges had synced its owner number in its session, but the servers' registries had not, so the managers issued a
  lower one.
- **Fix.** With disk durability, a manager answers a connect once the servers have stored the number, as for
  [a table](20-etcd-loss-forgets-tables.md). A server whose writes fail only has to receive it, so that a checkpoint can still start.
- **Cost.** With disk durability, a connect waits for the servers' next tick, at most 50 ms, and one synced write.
- **Test.** `Catalog.AnIssuedOwnerNumberSurvivesAPowerLossThatWipesTheStore`.

## The fix delayed connects by 5 s

- **Found by** an independent, model-run check of the core.
- **Symptom.** With three servers, a connect took 5 s while one was cut off from the managers only.
- **Cause.** The answer waited for that server, which is evicted late while its neighbours hear it.
- **Fix.** Servers that have been silent for the failure timeout are left out, down to two. Two copies outlast one old or empty disk.
  Tables still wait for three: the silent server may become the only holder of their rows.
- **Cost.** A connect may wait one failure timeout. If both disks and etcd are then lost, the worker's next connect may be refused.
- **Test.** `Catalog.AConnectDoesNotWaitForADiskServerThatIsCutFromTheManagersOnly`.
