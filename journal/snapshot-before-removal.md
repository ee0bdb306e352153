# A snapshot began before the file that its predecessor had replaced was gone

- **Found by:** `test_crash_during_large_pushes_does_not_fill_the_disks`, in about one run of ten with logging of the budget.
- **Symptom:** A snapshot's write failed with `ENOSPC` on a disk of the minimum size. No value was wrong.
- **Wrong guess:** Files of a former member were not counted.
- **Cause:** A snapshot ended with 28 MiB free, and the next one, of 28 MiB, began in the same call. The replaced file of 44 MiB was removed only at a later
  tick, and on tmpfs the snapshot took 30 ms. The entries in flight took the missing megabyte.
- **Fix:** A compaction without spare space waits until the released files are removed and the space is measured again. The first version still failed one run of 60,
  because the synced epoch's writer held the file until its observer ran, so no compaction starts in the call that releases a file.
- **Cost:** One `statfs` per removed file, and up to a tick of waiting on a tight disk.
