# Servers from `chainps server` kept serving a local cluster that `up` had replaced

- **Found by:** an independent, model-run check of the control plane and tools.
- **Symptom:** After `down --discard` or a crash of the launcher's nodes, and `up --restore`, three such servers still acknowledged an old worker's pushes.
- **Cause:** The new managers have other addresses, so nothing told those servers.
- **Fix:** A linked server reads the cluster's record twice a second, through a descriptor of the directory. It exits with 1, without saving, once the
  record describes another cluster that serves, and no node of its own cluster runs.
- **Rejected:** An exit as soon as the new cluster starts. A supervisor could then bring the old map to managers that have none yet.
- **Cost:** One thread. Such a server now also exits after an ordinary `down` and `up`; it had to be restarted then anyway.
- **What remains:** It serves for up to 0.5 s after the new cluster does. A server with a copy of the cluster file has no path to the record.
- **Test:** `test_server_exits_once_a_restore_has_replaced_its_cluster`, whose case with a copy is an expected failure, and
  `test_server_keeps_running_if_another_directory_takes_the_path`
