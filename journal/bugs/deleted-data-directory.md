# A running server did not notice that its files were deleted

- **Found by** an independent, model-run check of replication, which emptied the data directories one at a time. With disk
  durability the servers synced to unlinked files, and `chainps stop` reported a saved model of which no file existed. With memory
  durability the start marker was gone, so the complete files of a later synced epoch were not used.
- **Cause.** Nothing looked at a path after creating it. The lock, `disk-id` and the start marker were written once.
- **First attempt (4a83e54).** A sync failed unless its path still named the file. A thread checked all synced files every 250 ms and before a
  stop, and had the missing ones written again, with `disk-id` or the start marker last. An independent, model-run check of the disk changes found
  that after a rename all servers continued at the old path, so the moved directories later served old rows. Servers also recreated what `rm -rf`
  had removed, which blocked `up`, and one without its disk never exited.
- **Second attempt (ad14e2d).** The server followed its directory through a descriptor, and created none. The next check moved the directories to
  another disk behind a symbolic link. All pushes stalled, and the advised restart lost the last ones, where the original code had lost none.
- **Both are undone.** Untried: follow the directory, but adopt one at the path that has the server's `disk-id`.
  A permanent write error would evict all servers while the only copy of the model is in their memory.
- **Related.** Servers now [follow a renamed directory](stop-misses-moved-directory.md).
- **Partial fix, since replaced by [a descriptor](../data-directory-descriptor.md).** With disk durability, a server checks at its stop whether its lock file is unlinked and its path has no `disk-id`. If so, it refuses the request of
  `chainps stop`, which fails, and keeps serving, so that a checkpoint can save the model. After a signal it exits with 1. Nothing is written again, and the deletion of
  single files is not detected. Test: `test_stop_fails_and_keeps_the_model_after_its_files_were_deleted`.
- **Tests.** `tests/cluster/test_deleted_files.py`.

An independent, model-run check of the refusal found that a thread without replicas accepted the request, and stopped the whole server. The map
now decides whether the server is needed. The test's case with 8 threads fails without that. No cost.
