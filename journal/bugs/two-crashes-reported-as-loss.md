# Two crashes soon after a rebuild are reported as a loss (open)

- **Found by** the simulator, and on real processes by an independent, model-run check of the core.
- **Symptom.** With memory durability, workers get `DataLossError` after two crashes, although every push returns with the servers' directories.
- **Cause.** The count of a range's crashes includes those before its rebuild, and wrong verdicts.
- **An attempt that was undone.** The count decided only once every server that the range lists had a crash verdict. That fixed both cases, and passed 8,000 seeds.
  But after three real crashes beside a live joiner, the range then waited for an operator instead of being reported lost
  (`test_down_lets_the_live_servers_save_although_a_range_is_lost`). The two states differ only in their history.
- **Not tried.** Count data directories instead of processes, so that a crash whose files a later participant has read no longer counts.
- **Test.** `SyncedEpoch.TwoCrashesSoonAfterARebuildAreNoLoss`, an expected failure.
