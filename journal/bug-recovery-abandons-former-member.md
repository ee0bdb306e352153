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

**What remains.** If a member does confirm, a former member with a lost map still has to be emptied. That is one more failure of the
range, which has a current replica at that time.

**Test.** `StoreRestart.ARangeWithoutAConfirmedMemberWaitsForItsFormerMembers`.
