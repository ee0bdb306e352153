# A server without the shared mount made every checkpoint incomplete

- **Found by:** an independent, model-run check of the replication.
- **Symptom:** With `checkpoint_storage = "shared"`, one server restarted without the mount. Checkpoints were reported as saved although the shared
  directory lacked its ranges, and they expired the complete ones.
- **Cause:** The server created the directory on its own disk, and nothing compared the servers' views.
- **Fix:** Before the manifest is published, each writer opens the file of the first range. If one does not find it, the checkpoint fails.
- **Gap:** An independent, model-run check of the operator's tools found that the first fix asked the writers serially under one deadline, and again
  after the publication. With slow opens, `down` reported an incomplete checkpoint as saved, or failed after the servers had stopped serving workers.
  All writers are now asked concurrently, and only before the seal. The attempt is aborted and repeated unless each has answered within 5 s.
- **Cost:** One read per writer. No checkpoint succeeds until the mount is back or that server has stopped, nor while that read takes over 5 s.
- **Test:** tests/cluster/test_shared_storage.py

A later check found that each writer sent 1 MiB to the command, which failed behind a slow link. The response now has only a status.
