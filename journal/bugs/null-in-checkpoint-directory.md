# A null character let a request reach any file of a server's user

**Found by** reading the checkpoint service for the limits of a holder of the secret.

**Symptom.** None was observed in use.

**Cause.** Only two of five requests refused a null character in their directory. It ends a path before the file's name, so a removal or a manifest reached any path.

**Fix.** The service checks the directory of every request in one place. All names that it appends are those of a checkpoint's files.

**Tests.** `CheckpointRequestTest.NoRequestReachesAFileOutsideACheckpoint`.

**Cost.** None. A holder of the secret can still remove empty directories, and abort unfinished uploads in the servers' buckets.
