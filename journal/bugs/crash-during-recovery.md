# A crash of all servers during a recovery lost the saved model

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** A local cluster with memory durability had stopped into its servers' files. SIGKILL to all servers during the next `up`
  lost the whole model, although no worker had pushed since the stop.
- **Cause:** A range outdates its files with its first serving epoch, and deletes them once it has three members.
- **Fix:** `up` first hard-links the servers' files and copies etcd: the *recovery backup*. The nodes refuse workers in the handshake while
  it exists, so a failed or killed recovery can return to it unnoticed. A periodic checkpoint of the recovered model precedes its removal.
- **Rejected:** Keeping ranges synced until all have recovered only moves the window, and needs synced epochs with three members.
  Refusing workers at the servers alone would let the managers issue owner numbers and map versions twice.
- **Also fixed:** The nodes of a recovery used to outlive `up`, as a partial remedy. They outlived a `LocalCluster` too, and the next `up`
  stopped them while workers used them. They have their normal lifetime again.
- **Cost:** A recovery also writes one checkpoint, and workers wait for all of it instead of for their ranges. The old files take
  their space until then. If the checkpoint fails, [so does `up`](recovery-without-checkpoint.md).
- **What remains:** Servers that `chainps server` starts have no launcher, so three crashes after their start lose the range as at any other time.
- **Test:** tests/cluster/test_local_recovery.py; tests/cluster/test_interrupted_commands.py:
  `test_cluster_that_is_killed_with_up_keeps_the_model_of_its_stop`

## Defects of the first version

Independent, model-run checks of the fix and of the tools found these. The tests are in tests/cluster/test_local_recovery.py.

| Symptom | Cause | Fix |
|---|---|---|
| With a server from `chainps server`, no `up` succeeded after a killed one. | The rollback did not include that server, which kept a newer map. | If a stored map lists such a server, there is no backup, and the nodes outlive `up` as before. A crash of three servers then still loses the model. |
| A rollback deleted files that an operator had moved back meanwhile. | It removed all that the backup lacked. | It keeps files that are older than the backup. |
| On a nearly full disk, SIGKILL to `up` lost the model before any warning. | A second checkpoint followed the removal of the backup. | `up` takes only one. |
| After a move of its directory, a recovered cluster refused workers. | A missing parent counted as a backup. | The listeners hold the parent open. |
| A recovery that stalled ignored Ctrl-C for 240 s, as it had before the fix. | Signals were blocked from its start. | They are blocked only once the nodes may have the only copy. |
| A server from `local add-server` during a recovery blocked the next one. | It had no backup, and saved a newer map. | The command refuses while there is a backup. |

## Failed attempt for several machines

Without a launcher, keeping the stop files is not enough: after a crash, nothing shows whether the restarted members have acknowledged a push.

A prototype made every epoch a synced one, also with three members, while a member had started from stop files. In one run,
`test_crash_during_a_recovery_with_a_copied_cluster_file_keeps_the_model_of_the_stop` passed. But 4 of the 15 tests of `test_stop.py` and
`test_second_stop.py` ended in timeouts: three on disks that hold one save, and `test_stop_command_saves_the_model_and_ends_every_server`, which was not analyzed.
It was not kept. Every restart would need the disk space and the latency of synced epochs, and ending them after a checkpoint needs a new field in the map.

A checkpoint directly after each restart was not tried. It would shorten the interval without closing it.
