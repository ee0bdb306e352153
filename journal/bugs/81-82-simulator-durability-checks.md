# Narrowed durability checks of the simulator

**Found by** an independent, model-run review.

| Narrowing or gap | Outcome |
|---|---|
| With two replicas, no disk was replaced while a former member had no map (5755b69) | Already undone: `try_lose_disk` has no such case. |
| A replaced disk excluded `remove` and address reuse for the whole run (e1b2421) | Already undone: only a second lost disk of one range is excluded. |
| The check for a false loss was gone, and any reported loss excused every `kDataLoss` (8783c5b) | `MapHistory` checks each report, and no longer counts stopped, unreplaced or forgotten servers. A call may fail with `kDataLoss` only after its own process has received a map with a lost range. |
| A removed server counts as dead, even if it saved its data (184699d) | Kept. A removal is final and gives up the files, so the check would demand what the design rules out. |
| One unavailable range skipped the final checks of all ranges | The others must have identical replicas, and must have applied or staged each acknowledged push. |

The stricter checks found two cases in which a range stayed reported as lost while returned files were being read; both are fixed.
