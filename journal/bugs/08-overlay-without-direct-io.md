# No file could be written to an overlay without O_DIRECT

**Found by** an independent, model-run review.

**Symptom.** On overlayfs over a file system without `O_DIRECT`, stops and checkpoints failed until SIGKILL lost the model.

**Cause.** `DirectFile` expected `fcntl` to refuse the flag, but overlayfs accepts it and fails the write.

**Fix.** A direct write that fails is repeated buffered, and so are that file's later writes.

**Test.** `DirectFile.WritesToAnOverlayWhoseUpperLayerLacksDirectIo`, which needs root.
