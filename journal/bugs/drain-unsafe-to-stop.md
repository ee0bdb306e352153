# `drain` called servers safe to stop that were not

| Found by an independent, model-run | Symptom | Cause | Fix |
|---|---|---|---|
| review of the operator's tools | After three servers had been drained and stopped in turn, `gather` found no copy of the latest periodic checkpoint. | With `"local"` storage, replicas move but checkpoint files do not. | If the drained servers have the last copy of one of its ranges, `drain` takes a periodic checkpoint first. |
| check of the control plane | The same, if new machines took the names of retired ones. | A copy counted if an available server had its writer's name. | `drain` reads the start of the file from that server. |
| check of the core | With one manager cut off, `drain NAME` succeeded for a restarted server that held every range. | That manager's map resolved the name to the crashed process. | The name is resolved in the newest map of all managers, and checked again at the end. |

- **Cost:** Such a checkpoint needs the etcd credentials. Without them `drain` fails until the managers have taken the next one.
  Checkpoints from `chainps checkpoint` are recorded nowhere, so the operator has to gather them first.
- **Test:** tests/cluster/test_safe_drain.py

## Open

| Expected failure | Cause | Why it is open |
|---|---|---|
| `test_drain_ignores_an_outdated_absolute_directory` | The command takes an absolute `checkpoint_directory` from its own file | etcd's history cannot tell an outdated file from a changed one, so the managers would have to report theirs. The checkpoint is complete, and `status` names it. |
| `test_interrupted_drain_replaces_the_checkpoint` | The managers finish the moves, but only the command takes the checkpoint | It can be taken only after the moves, so the command would have to ignore the signal, or the managers verify checkpoint files. The command has not called the servers safe to stop. |
