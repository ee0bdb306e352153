# A running server did not notice that its files were deleted

- **Found by** an independent, model-run check of replication, which emptied the data directories one at a time. With disk
  durability the servers synced to unlinked files, and `chainps stop` reported a saved model of which no file existed. With memory
  durability the start marker was gone, so the complete files of a later synced epoch were not used.
- **Cause.** Nothing looked at a path after creating it. The lock, `disk-id` and the start marker were written once.
- **Fix.**
  - A sync fails unless the path still names a file of at least the synced length. That is an ordinary write error. Lengths are
    compared instead of inodes, because checkpoints use the same class on any shared file system.
  - `DirectoryMonitor` checks all synced files every 250 ms on its own thread, and before a stop reports its save. It locks the
    directory again, and has the threads rewrite their snapshots and configurations. It refuses a directory with another server's files.
  - `disk-id` or the start marker is restored last, and not while a log that a rebuild may read is missing. A missing log looks like
    an epoch without entries, so until then it is safer that the directory counts as new.
- **Failed attempt (4a83e54).** The monitor also recreated a missing directory, and a stop retried without limit. An independent,
  model-run check of the disk changes found four regressions. After a rename, all servers continued at the old path, so the moved
  directories later served old rows. Servers recreated what `rm -rf` or `down` had removed, and `up` then refused. A server
  without its disk never exited. Now:
  - The server holds a descriptor of its directory. With disk durability it reaches its files through that once
    the path names another directory or none. Continuing with only the open files stalled at the next configuration change.
    With memory durability the monitor adopts a new directory only if the server has written there.
  - With disk durability, a stop that has write errors for 3 s exits with an error and reports no save. An evicted server with a
    write error stops at once if its ranges have two other members.
- **Rejected.** A permanent write error is simpler, but evicts all servers while the only copy of the model is in their memory.
  For the same reason a missing log evicts nobody: only the repair makes it unnecessary.
- **Cost.** One `stat` per sync, four per second and file, and one thread. The time was not measured. With disk durability, a
  server whose directory is deleted has a write error until it restarts, so deleting all directories loses the model, with an error.
- **Not covered.** Damage that keeps a file's length, or that a later append hides, is found only by the next read. With memory
  durability, a stop does not check the files of earlier processes, and its marker lists deleted logs, which a rebuild then refuses.
- **Tests.** `tests/cluster/test_deleted_files.py`.
