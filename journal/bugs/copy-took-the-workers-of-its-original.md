# A copy of a stopped local cluster took the original's workers

**Found by** an independent, model-run check of the guards.

**Symptom.** After `down`, `cp -a` and `up` on the copy, the copy acknowledged the pushes of the original's waiting worker.

**Cause.** It reused the ports and the secret.

**Fix.** The record names the path at which they were last used. If another cluster's directory is still there, the start chooses new ones. The directory's inode alone would not do: it also changes
in a move to another file system, and its device number may change at a reboot. A directory of 0.4.0 records the path at its first start with a later release.

**Test.** `test_copy_of_a_stopped_cluster_has_its_own_addresses_and_secret`.

**Cost.** None.
