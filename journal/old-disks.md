# Old and empty disks

**Problem.** A rebuild used the first data directory that returned. With one directory of three restored from a snapshot, a
third of the rows rolled back, `status` was healthy, and the two current directories were then overwritten. And when the last
server to stop returned empty, its ranges waited for good, because it had served alone.

| Question | Rejected | Chosen |
|---|---|---|
| How many disks | All: one dead machine blocks the recovery | Two for each epoch that the chosen replica may lack, or one process that never restarted |
| Does an empty disk count as one | Yes: an old and an empty disk then decide while the current one boots | No. But once every other holder is empty, corrupt or removed, nothing more can be learned, so one disk suffices. At first that included two empty disks, which let an old third one roll the rows back silently; an operator now decides that case. |
| Which is the most advanced | The highest index: an evicted head's log can be longer, and end in entries that were dropped. The epoch stamp of the last entry: a head keeps the old stamps on entries that its successor receives in the new epoch. | The epoch, then the index. A member writes each epoch into its file, and acknowledges nothing before that is synced. The sync overlaps that of the map. |
| How to learn the positions | A rebuild epoch per candidate: three loads in series. Checking only after the rebuild: the joiners' files may never return. | Each new process reads its files without loading rows, and reports the positions in its heartbeats. The files never change, so a report needs no epoch. |
| Joiner logs | Comparing them too | Replaying all of them, also those of the replica's own epoch. The entry of the later epoch wins. |
| A sole survivor | It serves alone, as in memory: its one disk then decides | It waits for a second server |
| Accepting a loss | Dropping the missing servers from the range: their files are deleted if they return | `remove` only marks them, so files that return before the rebuild still count |

**Cost.** In a recovery, a server reads all its files once, and then a third of them again to load the ranges that it
rebuilds. Before, it read only that third.
