# A recovery abandoned the only replica of a range

**Found by** the simulator: seeds 20149387 and 20206604 on 2883887, and 700227 and 31017676 on be37fd3.

**Symptom.** After a rollback of etcd, a former member refused the recovered map, and `status` advised emptying its data directory.
A rebuild needed that directory, so following the advice lost the range.

**Cause.** Former members were witnesses only of ranges whose map lists no member. But the listed members may have returned empty, or
an operator may have removed them. The recovery then continued without the silent former member, which had a lost map that had
served nothing, and could not know that.

**Fix.** If no member of a range confirms the map, every server that the range refers to is a witness, even with a crash verdict.

Rejected: letting the server accept the recovered map if it served in no lost epoch. Neither map says which epochs are lost, so
that needs a new stored field. It would also miss a joiner of a lost epoch that never began.

**Cost.** In that case an operator must also remove the former members that are gone. `status` lists them.

**Members with only logs.** Crashed members of a synced epoch confirm through their directories, but before their first snapshots a rebuild needs
the former member too. A server that is not registered within 250 ms now reads its synced snapshots, and reports the complete ones. Unless a confirming
server has a replica in memory, in stop files or in such a snapshot, the former members are witnesses. Waiting for them after every crash of the
members was rejected: a power loss beside one dead machine would need an operator. That recovery now waits for one more read of the snapshots instead.

**What remains.** If a member confirms and has a replica, a former member with a lost map still has to be emptied. That is one more failure of the
range, which has a current replica at that time.

**Tests.** `StoreRestart.ARangeWithoutAConfirmedMemberWaitsForItsFormerMembers`, `StoreRestart.ARangeWhoseMembersHaveSnapshotsNeedsNoFormerMember` and
`StoreRestart.ARangeWhoseMembersHaveOnlyLogsWaitsForItsFormerMember`. As an expected failure, the last had let the snapshots finish, contrary to its name.
It now asserts that they have not.
