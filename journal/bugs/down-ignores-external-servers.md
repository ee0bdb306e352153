# `down` deleted a model that only external servers had

- **Found by:** an independent, model-run check of the control plane.
- **Symptom:** Three servers from `chainps server` had replaced those of a local cluster. `down` took no checkpoint, deleted `etcd/` and
  `servers/`, and reported the model lost.
- **Cause:** It looked only at the processes and directories of the servers in processes.json.
- **Fix:** If none of those runs, it asks the managers for other servers, and takes the checkpoint from them. Without a checkpoint it
  deletes nothing while another directory in `servers/` is locked or has files of a cluster.
  A check of that fix showed the same loss with `--data-dir`, so such a server now links its directory from `servers/`. `down` resumes
  paused managers before it asks them.
- **Cost:** One status request. If the managers are dead or the servers have stopped, `down` takes no checkpoint and exits with 1; the next
  `up` recovers. After a real loss beside a running external server, `up` may wait 120 s before it prints the restore command.
- **What remains:** A server that uses a copy of the cluster file writes no link, so only running managers reveal it. A server that gets
  SIGTERM after `down` creates its default directory again; `up` refuses until `servers/` is moved away, and says so.
- **Test:** tests/cluster/test_local_recovery.py: `test_down_keeps_a_model_that_only_external_servers_have`
