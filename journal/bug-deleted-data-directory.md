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
- **Rejected.** A permanent write error is simpler, but evicts all servers while the only copy of the model is in their memory.
  For the same reason a missing log evicts nobody: only the repair makes it unnecessary.
- **Cost.** One `stat` per sync, four per second and file, and one thread. The time was not measured. With disk durability, a
  directory that is moved under a running server is written again at its old path, and the moved one becomes an old directory.
- **Not covered.** Damage that keeps a file's length, or that a later append hides, is found only by the next read. With memory
  durability, a stop does not check the files of earlier processes, and its marker lists deleted logs, which a rebuild then refuses.
- **Tests.** `tests/cluster/test_deleted_files.py`.
