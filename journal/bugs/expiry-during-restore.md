# Sessions expired while a restore loaded them

**Found by** the simulator, once its clusters restored checkpoints.

**Symptom.** The load failed with "the session has another ballot". With the default limits that takes a checkpoint with over 4,096
active workers, and a load of their sessions that lasts 30 s or is repeated after 30 s.

**Cause.** The restored sessions have no connection, so heads reported them as expired. A manager then fenced them with a higher
ballot than the restore's.

**Fix.** Managers expire no session until the restore has finished.

**Test.** `RestoredManagerNodeTest.ExpiresNoSessionUntilTheRestoreHasFinished`.
