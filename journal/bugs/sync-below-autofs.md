# No file could be synced below an automount

**Found by** an independent, model-run review.

**Symptom.** A file's first sync also syncs its writable ancestors. A directory of autofs refuses `fsync`, so for a server that runs as
root below one, every stop, checkpoint and synced epoch would fail.

**Fix.** Only the ancestors on the file's own file system are synced. The others are older than the mount.

**Test.** `DirectFile.SyncsNoDirectoryOfAnotherFileSystem`, with a directory of procfs, which refuses `fsync` too. autofs itself was not run.
