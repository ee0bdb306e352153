# Requests for checkpoint files reached other files

- **Found by** a model-run review of every request that names a path, with tests against a local cluster.
- **Symptom.** A holder of the secret could have a server
  - return any file of its user, through a symbolic link with the name of a checkpoint's file;
  - tell whether such a link's target equals a given content;
  - list the names in any directory, remove any empty directory, and abort other programs' uploads under an S3 prefix;
  - open any file as the parent of a manifest whose location has a null character. No byte of it was returned.
- **Cause.** Only the last component of each path was checked, by its name.
- **Fix.** A server follows no link at that component, `open_file` refuses a null character, a listing names only directories with a manifest, only a directory that chainps has named is removed, and only uploads of `.chainps` files are aborted.
- **Tests.** `CheckpointRequestTest.No*`. The filter of uploads has none.
- **Remaining.** A refused checkpoint names one entry of its output directory. A hard link is the file itself, and Linux's `protected_hardlinks` keeps other users from creating one.
- **Cost.** `gather` and drains do not copy a checkpoint file that is a symbolic link. A restore still reads it.
