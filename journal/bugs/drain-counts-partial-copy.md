# `drain` counted a partial file as a copy of a checkpoint

- **Found by** an independent, model-run check of 6b4d784.
- **Symptom.** After an interrupted `gather` on a new server's machine, `drain` called the holders of the only complete copy safe to stop.
- **Cause.** 6b4d784 accepted a file on any server, and read only its start.
- **Fix.** That change is undone.
- **Cost.** A complete gathered copy does not count either, so `drain` takes a checkpoint, or fails without etcd credentials. This is a known issue.
- **Test.** `test_drain_counts_no_partial_file_as_a_copy_of_the_checkpoint`.
