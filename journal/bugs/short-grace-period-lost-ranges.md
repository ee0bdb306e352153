# A grace period that was too short for one copy lost the unsaved ranges

**Found by** an independent, model-run check of the documented limits.

**Symptom.** Three servers of 3 GB on disks of 125 MB/s got SIGKILL 3 s after SIGTERM, and lost all 12 ranges. The same holds for 50 GB and 30 s.

**Cause.** Nothing was written before the signal.

**Fix and cost.** See [../background-save.md](../background-save.md).

**Tests.** `test_sigkill_before_one_copy_is_written_loses_no_push` and `InterruptedSave.ASyncedEpochContinuesABackgroundSnapshot`. The simulator's stop faults start such snapshots too.
