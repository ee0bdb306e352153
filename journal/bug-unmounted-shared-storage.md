# A server without the shared mount made every checkpoint incomplete

- **Found by:** an independent, model-run check of the replication.
- **Symptom:** With `checkpoint_storage = "shared"`, one server restarted without the mount. Checkpoints were reported as saved although the shared
  directory lacked its ranges, and they expired the complete ones.
- **Cause:** The server created the directory on its own disk, and nothing compared the servers' views.
- **Fix:** Before the manifest is published, each writer opens the file of the first range. If one does not find it, the checkpoint fails. Writers that
  do not answer within 1 s are asked again after the publication.
- **Cost:** One status request, and one read per writer. No checkpoint succeeds until the mount is back or that server has stopped.
  None succeeds on a write-back mount either, whose synced files appear later on other machines. Such a checkpoint is not restorable when it is reported.
- **What remains:** A writer that answers neither request is not checked.
- **Test:** tests/cluster/test_shared_storage.py
