# A split is a map change

## Problem

The starting design makes `SPLIT` a log entry. The new range then exists on the servers before it exists in the map, so
a failure between the two leaves a range whose membership nobody manages, and each member creates it at another time.
Dividing 1.5 GB of rows must also not block an event loop.

## Options

These were compared by reasoning; only the chosen ones were built.

| Ordering | Drawback |
|---|---|
| Log entry, then map | Needs a pending state in the map, and failover rules for a half that only some members have. |
| Map only (chosen) | Members split at different applied indexes, so splitting must commute with applying. |

Commuting needs two rules. A divided fragment keeps its empty sections, so that a half refuses an unknown table exactly
when the whole would have. A fragment with no row in a half is not staged there, because no commit would follow it.

| Rows | Drawback |
|---|---|
| Divide in one step | Blocks the loop for about a second per 1.5 GB. |
| A fixed number of sub-stores per range | Caps growth, and multiplies the overhead of hundreds of small tables. |
| Share the tables for good | A half that moves away frees nothing. |
| Share, then copy apart (chosen) | One range at a time takes twice its memory. Reuses the joiner's scan and skip rule. |

Tables have since become [partitions that divide as they grow](row-partitions.md), so a split moves them and takes no memory, and the parts can [merge again](merges.md).
