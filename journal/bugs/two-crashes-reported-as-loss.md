# Two crashes were reported as a loss

- **Found by** the simulator, and on real processes by an independent, model-run check of the core.
- **Symptom.** With memory durability, workers got `DataLossError` after two crashes, although every push returned with the servers' directories.
- **Causes.** A synced range lists its earlier servers until three members have snapshots, and so does a range whose joiner a recovery of the map has promoted. Their crashes
  counted. So did `crash_count`, which can hold a wrong verdict on a server that the map has forgotten.
- **Fix.** A loss counts only the servers that the range still lists, and that took part since its last epoch with three members. The joiner history shows that epoch.
  `crash_count` now only permits a sole member, and restarts with three members.
- **An attempt that was undone.** The count decided only once every listed server had a crash verdict. After three real crashes beside a live joiner, the range then waited
  for an operator (`test_down_lets_the_live_servers_save_although_a_range_is_lost`).
- **Cost.** After three crashes of which the range has forgotten one, it waits for the other two directories instead of reporting a loss at once.
- **Tests.** `SyncedEpoch.TwoCrashesSoonAfterARebuildAreNoLoss` and `MapDecisionTest.AForgottenServerIsNoThirdCrashAndIsUncountedIfItHasStopped`. A seed holds only for its build,
  so the fix was also applied to ad2e92b3, where seeds 5300065651, 5300075438, 5500274219 and 7011042881 then pass. The second needs the rule on `crash_count`.
