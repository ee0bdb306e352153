# Restarts and requeues that needed an operator

**Found by** independent, model-run checks of stops, of the documented limits and of the tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| On two hosts, a failure of one during the stop blocked every requeue. | Its two servers had left no map, and the recovery waited for them. | `run` removes them if their directories are back and fewer than three directories had a crash. Any later epoch would then have left a map. | `test_run.py` |
| `--allow-rollback` restored another run's model from a reused path. | Only the path was kept. | The checkpoint's id must match, or the next older one is tried. | `test_run_interruptions.py` |
| The failure of the first host just after the start stalled a job. | Workers started before all etcd members voted. | `run` waits for that, as `up` does. | None of its own |
| Directories of `up` and `run` kept the protocol version of 0.4.0. | Nothing finalized the upgrade. | Both do once they serve. | `test_stop_obstacles.py` |

**Cost.** A requeue after such a failure waits 20 s before it removes the servers.

**Undone.** With `--checkpoint-interval 0`, the second restart of a full model stalls, because the memory limit allows for no checkpoint although the managers take one after each
restart. Allowing for them fixed that, but a rolling upgrade then cut the limit of running clusters to 44%, so that new rows failed and repairs stayed incomplete. The stall remains.
