# `up` restarted servers that had saved their replicas

- **Found by:** an independent, model-run check of recovery.
- **Symptom:** SIGTERM to a job's processes about 1 s apart, and SIGKILL 30 s later, lost the model.
- **Cause:** For its final checkpoint `up` restarted the stopped servers. They outdated their files and got no SIGTERM, while
  the checkpoint waited for managers that had exited.
- **Fix:** A server with memory durability is never restarted for the checkpoint. If the checkpoint stalls for 8 s after a
  server has stopped, or all managers or etcd members exit, the remaining servers save their replicas.
- **Cost:** Such a stop has no final checkpoint, so the next start keeps the earlier options.
- **Test:** tests/cluster/test_local_model.py: `test_up_restarts_no_server_that_has_saved_its_replicas`
