# `drain` retired the last usable copy of a checkpoint

Independent, model-run checks of the operator's tools found the second and third, and left the others as leads.

| Symptom | Cause | Fix |
|---|---|---|
| The remaining copies of a range were truncated or corrupt, and the holder of the intact one was "safe to stop". | `drain` read only the start of a copy. | If a drained server has a copy of the range, another is read in full and compared with the manifest. |
| The last holders of the manifest were "safe to stop". | It was read from the drained servers too. | A remaining server must have it. |
| A complete copy from `gather` did not count, so `drain` failed without etcd credentials. | [Only a writer's copy was trusted](drain-counts-partial-copy.md). | Any copy counts once it has been read in full. |
| The new checkpoint went to another directory, and perhaps another disk, than the periodic ones. | `checkpoint_directory` was resolved against the operator's cluster file. | With a relative directory, it goes beside the last checkpoint in etcd's history. Doing that for every directory ignored a changed one, as a second check found. |

- **Cost:** `drain` downloads one copy of each range that a drained server has checkpointed. After a new checkpoint, it waits up to 2 s for each
  manager to report it.
- **Test:** tests/cluster/test_safe_drain.py
