# Files that shrank after their survey rolled a range back

- **Found by** an independent, model-run check of replication.
- **Symptom.** With disk durability, a restarted server reported its files and waited for the others. Its files were then truncated, or replaced by a backup.
  The range served old rows, and overwrote both intact disks.
- **Cause.** The managers choose the base of a rebuild by the reported positions. The rebuild read the files again, and accepted any position.
- **Fix.** A read that ends before an earlier read of the same replica fails, so the managers choose another disk.
- **Cost.** None.
- **Test.** `test_files_that_shrink_after_their_survey_serve_no_old_rows`.
