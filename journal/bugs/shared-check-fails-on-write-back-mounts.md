# Shared checkpoints failed on write-back mounts

- **Found by:** an independent, model-run check of the operator's tools, with an emulated mount that shows new files to other machines after 0.5 s.
- **Cause:** The [check for a missing mount](unmounted-shared-storage.md) took the first ENOENT as final.
- **Fix:** It repeats the open for 3 s.
- **Cost:** A checkpoint with a missing mount fails 3 s later. During a final one, workers wait that much longer.
- **Test:** `test_checkpoint_waits_for_the_files_on_a_write_back_mount`
