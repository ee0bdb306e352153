# Training without a stopped server fills the space of a save

- **Found by** an independent, model-run check of the stops. See [the fix for repairs](repairs-ignore-disk-space.md).
- **Test.** `test_stop_fits_after_training_without_a_stopped_server`: disks of 23 MiB for six replicas of 3.3 MiB, of which four are synced.

An attempt made these changes, each on top of the previous ones. It ran at a load average of 130 to 170 on 32 cores, and was not merged.

| Change | Failed runs | Remaining cause |
|---|---|---|
| A range compacts at half its share of the free space, if that is below 4 MiB. A stop that lacks space first rewrites its synced files, one at a time, and then writes the new ones | 3 of 3 | `ENOSPC` during training. While one range compacts, the free space seems too small for the others' snapshots, so their pushes are not held back |
| A range counts the space that a running compaction will free, and a compaction first removes the file that the previous one replaced | 8 of 8 | No write failed, but the managers repaired the ranges. The sum of the files and the free space are measured at different instants, so a compaction can make a disk seem full |
| A measured shortage must last 4 s, unless a write has failed | 7 of 15 | A single `ENOSPC` during a compaction, or an eviction under that load |

The rewrite at the stop also hung a staggered stop without training, in 1 of 30 runs. That cause was not found.

**Untried.** Reserve the space of each snapshot in one account per process instead of measuring it, and admit pushes against that account.

**Related, by design.** A repair after an eviction ignores the disk space: `test_stop_fits_after_the_repair_of_a_paused_server`.

**Closed** by [one capacity](../one-capacity.md) and [a push limit that can fall to 0](../push-limit-without-a-floor.md).
