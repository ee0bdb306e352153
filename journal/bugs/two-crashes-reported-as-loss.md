# Two crashes soon after a rebuild were reported as a loss

- **Found by** the simulator, and on real processes by an independent, model-run check of the core.
- **Symptom.** With memory durability, workers got `DataLossError` after two crashes, although every push returned with the servers' directories.
- **Cause.** The count of a range's crashes included those before its rebuild, and wrong verdicts.
- **Fix.** The count decides only once every server that the range lists has a crash verdict. While one may be alive, a range whose synced files would restore it waits for them.
- **Cost.** After three real crashes beside a live joiner, such a range now waits for a restart or for `remove`, instead of being reported lost at once.
- **Test.** `SyncedEpoch.TwoCrashesSoonAfterARebuildAreNoLoss`, which was an expected failure.
