# A checkpoint directly after a restore lacked the restored rows

**Found by** the simulator, in 2 of 440,000 seeds, once it restored checkpoints. It was not reproduced on real processes.

**Symptom.** A confirmed checkpoint held none or only some of a range's restored rows.

**Cause.** A restore ends when the tails have answered. Other members apply an entry only when its acknowledgement returns, which a
paused server or a slow link delays. The checkpoint's writer took each later `kImportRows` for a repeat and skipped it, although
its scan had already passed those rows.

**Fix.** Such an entry fails the attempt, and the checkpoint starts again.

**Test.** `Restore.ACheckpointHasTheRestoredRowsThatAHeadAppliesLate`, which failed without the fix.

**Cost.** A delayed repeat of a restore's request also restarts a checkpoint.
