# `down --output` failed on a full data directory

**Found by** an independent, model-run audit of the tests. It was a regression, whose test had been deleted.

**Symptom.** etcd exited on the full disk. `down` could not restart it, wrote no checkpoint, and advised `--output`, which it had been given.

**Cause.** Nothing held space for etcd, the launcher's record or the servers' saves.

**Fix.** The launcher holds 16 MiB in `stop.reserve`, which a stop releases if the disk is full. The servers [hold the space of their saves](other-files-took-the-space-of-the-save.md).
Without free inodes, `down` still writes its output and then refuses to start the saves.

**Tests.** `test_down_with_output_works_on_a_full_data_directory` is back, with and without etcd. It replaces two tests that kept etcd alive, and accepted a refusal.

**Cost.** 16 MiB of disk space while a local cluster runs.
