# A disk that filled during the save lost the unsaved ranges

**Found by** a reading of the code that holds the space of a save.

**Symptom.** A program filled the disks after the stop had begun, as a worker does that saves its own state at the same signal. The snapshots failed until SIGKILL.

**Cause.** A server gave up all of `save.reserve` before its first write, and in a drain minutes before. Without `fallocate` it held nothing.

**Fix.** Each write frees its own space just before it starts, in steps of 1/64 of the reserve. `posix_fallocate` writes the blocks where it cannot preallocate them.

Renaming one preallocated file per replica into its snapshot would leave no gap at all. It was not built: the files would have to follow every split and move, markers and logs would
still need free blocks, and only a program that retries on a full disk without a pause gains more than one step. The first copy needs only a third of the reserve.

A repeat of the test showed that snapshots which do not fit also starved the stop marker, so that the finished ones did not count. The last 128 KiB of the reserve are now for markers.

**Tests.** `test_another_program_cannot_take_the_space_of_a_running_save`, `test_save_that_does_not_fit_lists_its_finished_snapshots`.

**Cost.** During a save, one `fstatvfs` per 512 KiB. Without `fallocate`, a server writes its size once more as it grows.
