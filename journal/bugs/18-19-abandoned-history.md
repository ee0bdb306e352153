# The stale branch of a fork won silently

**Found by** the simulator, and an independent, model-run check of recovery.

**Symptom.** After a rollback of etcd, a live server that an operator had removed stayed a member with the other branch's log, and a
server aborted. After a wipe of etcd together with one old data directory, the cluster served old rows, and the servers with the
current ones deleted their files when they returned.

**Cause.** A recovered map has a higher version than every lost one, so any server adopted it.

**Fix.** The map lists its recoveries: from which version each continued, and whether live processes confirmed that. If they did not, a
server that holds data under an abandoned map refuses the recovered one, keeps its files and serves nobody. While the managers hear
it, they suspend all other servers too, unless an operator has accepted the loss. `status` says how to choose either branch.

**What remains, and why no fix exists.** Until such a server connects, the old rows are served. A, B and C hold a range on disk. Compare
two runs that are equal up to a time T:

1. All machines lose power at T, and etcd is wiped. A, B and C start again. Every disk has returned, so the cluster must serve without an operator.
2. C's directory is copied at T, and A and B lose power. Two crashes are tolerated, so D and E replace them, and pushes are acknowledged.
   Then all machines lose power, etcd is wiped, C gets the copy, and A, B and C start again.

A and B were off from T in both runs, C has its directory of T, the managers have nothing, and the worker is new. So every running process starts
from the same bytes in both, whatever the protocol writes, and receives the same messages. A clock does not help, because the outage of run 1 may
be as long as run 2. Since run 1 serves, run 2 does. A fix must give up one of them:

| Candidate | Gives up |
|---|---|
| A replacement counts only once two of the old disks record it | 2: a range could never replace two dead servers |
| After a wipe of etcd, an operator confirms the map | 1, and the operator has no more evidence than the managers |
| Wait for every server that any returned map lists | Nothing, but it changes nothing: D and E first started after T |
| Record the map's version outside etcd too | Nothing, but the managers' directories are wiped with etcd, and a deployment need have no other storage |

**Cost.** A server may have adopted a lost map that served nothing, and then stops the cluster needlessly: 1 of 4,000 simulator seeds.

**Tests.** `ForkedHistory.NewerDisksKeepTheirFiles…`, `ForkedHistory.ARemovedLiveServerBringsNoEntry…`, and
`test_replaced_clusters.py::test_newer_directories_stop_a_cluster_that_continued_from_an_old_one_and_bring_their_rows_back`.
