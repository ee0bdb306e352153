# Defects in the first version of synced epochs

**Found by** an independent, model-run check of the fix for two participants.

| Symptom | Cause | Fix | Test, by default in `SyncedEpoch` |
|---|---|---|---|
| If the only readable directory had lost its snapshot, the range served old rows. | A member's log ends where its snapshot takes over, and looked complete without it. | The log ends with a record that needs that snapshot. | `TheOldRowsAreNotServedIfTheOnlyDirectoryIsOldOrLacksItsSnapshot` |
| The same, if that directory was old. | Nothing was compared with it. | A rebuild fails unless it reaches the applied index of the former members' last heartbeats. | The same |
| A corrupt marker of an outdated stop made the intact joiner log of the next process unreadable. | Any corrupt marker failed the read. | Only the marker of a past joiner does. | `ACorruptMarkerOfAnOutdatedStopDoesNotHideTheLogOfTheNextProcess` |
| `drain` released the server whose directory had the only synced files. | It counted only the directories of stopped servers. | It counts those of synced participants too. | `MapDecisionTest.TheNextProcessOnTheDirectoryOfASyncedMemberIsNeededAndMayCrashInTheRebuild` |
| In the simulator, crashes during a rebuild made the range be reported lost. | The servers of a rebuild counted among its failures. | Only participants count. | The same |
| With hundreds of ranges, a synced epoch took 0.7 MB each and delayed calls by seconds. | All snapshots began at once. | Four per thread are written at a time. | `OnlyAFewSnapshotsAreWrittenAtATime` |

**What remains.** If the managers have restarted too, a sole readable directory that is old cannot be told from a current one.
