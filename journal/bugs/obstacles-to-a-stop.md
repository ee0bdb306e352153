# Locks, checkpoints, etcd and the secret file delayed saves and ended drains

**Found by** independent, model-run checks of stops and of the guards.

| Symptom | Cause | Fix |
|---|---|---|
| A signalled `up` still uploaded its checkpoint at SIGKILL, and no server had saved. | Only a lack of progress ended that checkpoint. | After any signal but a single SIGINT, it gets 5 s. The Python package stops its local cluster with SIGINT. |
| Another Unix user kept `up` from stopping, with a shared lock on the data directory. | The launcher locked the directory, which anyone can open. | It locks a file with mode 0600. |
| An etcd outage of 3 s ended all drains, so a range left with the disks of spot machines. | Any timeout of the drain request was final. | The drain continues while a manager answers `status`, within its limit of 10 s without progress. |
| A server with a failed disk neither drained nor exited. | Each call to a manager read `cluster.secret` again. | A server keeps the secret that it read at its start. |
| With disk durability, `stop` during a start reported a lost range. | The check ignored files that no running server had read yet. | It asks whether the directories can restore the range. |

**Tests.** `cluster/test_stop_obstacles.py`.

**Cost.** After SIGTERM, a large local model is only in the servers' files, with a warning. If the managers stop in the middle of a drain, the save begins 1 s later than before.

**Not fixed.** A server that inherits an ignored SIGINT now resets it before it reads its cluster file. The kernel still discards one that arrives while the program loads.
