# `forget-workers --inactive` made a model's constructor raise

**Found by.** An independent, model-run check of the clients.

**Symptom.** After the command, `weight.data.mul_(0.1)` in a constructor raised `ConflictError` while any trainer was known.

**Cause.** The step of the closed session `initializer/NAME` records that a module has initialized the table, and the command deleted it.

**Fix.** `--inactive` keeps sessions whose step is at least 2^63, which are those of initializations and jobs.

**Cost.** One session record remains per initialized table and job name.

**Test.** `test_relative_initialization_restarts_after_inactive_workers_were_forgotten`. Its earlier version passed without the fix, because the command
also forgot the only trainer. Another worker now stays connected.
