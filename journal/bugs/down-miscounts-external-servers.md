# `down` and `up` misjudged what servers from `chainps server` had left

Independent, model-run checks of the operator's tools found all but the third, which was found by reading the code.

| Symptom | Cause | Fix |
|---|---|---|
| Servers with a copy of the cluster file had the whole model. After `stop`, or without managers, `down` deleted `etcd/` and reported the model lost. | They write no link to `servers/`. | The launcher and `down` record in processes.json that the map has a server without a link. Nothing is deleted then. |
| After a complete `stop` of only such servers, `down` exited with 1. | It counted only the stop markers of its own servers. | It also counts the external servers that the ranges need, and those whose save a manager has heard. |
| Three such servers had crashed, and `down` exited with 0. | The same. | The same. |
| A server got SIGTERM after `down`, and every later `up` refused `servers/`. | The server had created its directory again. | `down` records the directories that were still in use. `up` replaces those if they have only a server's files. |

- **Cost:** The launcher of a persistent cluster with memory durability requests the status twice a second. After a real loss in a cluster with
  an unlinked server, `up` tries a recovery before it reports the loss.
- **What remains:** If a server with a copy of the cluster file joins after a detached launcher was killed, only running managers reveal it.
- **Test:** tests/cluster/test_local_recovery.py: `test_down_keeps_a_model_that_only_external_servers_have`, which had expected the exit code 1, and
  `test_up_starts_after_an_external_server_was_stopped_after_down`; tests/cluster/test_external_servers.py
