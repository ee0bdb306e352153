# The restore steps destroyed the replicas before verifying the checkpoint

- **Found by:** an independent, model-run check of the promises.
- **Symptom:** The manual had the operator delete the saved replicas, and `status` printed `down --discard`, before anything
  had read the checkpoint. Two alerts gave opposite advice on restarting an evicted server. The printed `remove` lacked
  `--cluster`, and the printed `gather` failed for a restored checkpoint.
- **Cause:** Only the restore itself verified, and it needs the servers stopped.
- **Fix:** `restore --verify-only` or `gather` comes first, and the old files stay until the restore has succeeded. The
  printed commands are complete.
- **Cost:** The checkpoint is read once more.
- **Test:** tests/cluster/test_command_outcomes.py: `test_printed_restore_steps_discard_nothing_before_the_verification`,
  `test_restore_needs_no_deletion_of_the_saved_replicas`
