# Disks that nothing had verified decided a rebuild

- **Found by** an independent, model-run reading of the documented limits.
- **Symptoms.** Two disks that lacked the pushes after the last heartbeat were rebuilt from, although the current third would have returned. If the managers had failed
  too, an old directory beside a corrupt one served old rows. A copy of a running server's directory is such an old disk.
- **Cause.** The quorum assumed at most one faulty disk, and the managers' last index, which should catch a second, can be stale or absent.
- **Fix.** Files decide only once no other copy may return, unless a writer has stopped in order. A single disk beside unreadable ones also needs an index, or an operator's removal of those.
- **The same rule ends a stall.** A stopped server that returns empty is no longer awaited if the map has the index, so a restart of the managers changes nothing.
- **Cost.** Two cases now need the `remove` command that `status` prints: all three servers of a range crash at once and one never returns; and a power loss of the servers and
  managers leaves one readable disk beside corrupt ones. The five tests that expected an automatic recovery there now expect the wait, and then run that command or start the server.
  The simulated operator runs it for an epoch with two disks.
- **Undone in part.** At first one disk beside an empty one needed an index too. An independent, model-run check showed that a shutdown in no particular order, followed by one replaced
  machine, then needed an operator: the managers end before the last two servers, and disk durability writes no stop marker. A marker would cover stops, but not a power loss.
- **What remains.** The last readable disk passes if it lacks only the pushes after the last heartbeat, or if the managers failed too and the range had no other or, with disk durability, an empty one.
  Every byte is then as after an earlier power loss (`OldDisk.TheLastOneLosesNoPushAfterTheLastHeartbeat` and `EmptyDisk.BesideAnOldOneLosesNoPushAfterAPowerLossOfTheManagers`, expected failures).
- **Tests.** `OldDisk.TwoThatLackOnlyThePushAfterTheLastHeartbeatWaitForTheThird`, `OldDisk.BesideAnUnreadableOneServesNothingAfterTheManagersHaveFailedToo` and
  `test_two_directories_suffice_after_the_managers_have_restarted`.
