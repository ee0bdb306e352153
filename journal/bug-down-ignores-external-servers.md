# `down` deleted a model that only external servers had

- **Found by:** an independent, model-run check of the control plane.
- **Symptom:** Three servers from `chainps server` had replaced those of a local cluster. `down` took no checkpoint, deleted `etcd/` and
  `servers/`, and reported the model lost.
- **Cause:** It looked only at the processes and directories of the servers in processes.json.
- **Fix:** If none of those runs, it asks the managers for other servers, and takes the checkpoint from them. Without a checkpoint it
  deletes nothing while another directory in `servers/` is locked or has files of a cluster.
- **Cost:** One status request. If the managers are dead, `down` takes no checkpoint and exits with 1; the next `up` recovers. It cannot then
  see external servers that have their own `--data-dir`, and deletes `etcd/`, though not their files.
- **Test:** tests/cluster/test_local_recovery.py: `test_down_keeps_a_model_that_only_external_servers_have`
