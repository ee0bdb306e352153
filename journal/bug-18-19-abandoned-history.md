# The stale branch of a fork won silently

**Found by** the simulator, and an independent, model-run check of recovery.

**Symptom.** After a rollback of etcd, a live server that an operator had removed stayed a member with the other branch's log, and a
server aborted. After a wipe of etcd together with one old data directory, the cluster served old rows, and the servers with the
current ones deleted their files when they returned.

**Cause.** A recovered map has a higher version than every lost one, so any server adopted it.

**Fix.** The map lists its recoveries: from which version each continued, and whether live processes confirmed that. If they did not, a
server that holds data under an abandoned map refuses the recovered one, keeps its files and serves nobody. While the managers hear
it, they suspend all other servers too, unless an operator has accepted the loss. `status` says how to choose either branch.

**What remains.** Until such a server connects, the old rows are served. Let A, B and C hold a range, let D and E replace A and B, then
wipe etcd, give C its old directory, and start only A, B and C. Each has the files that it would have after a power loss at the time
of that directory, and there the cluster must recover. Only a write to the disks of A or B, which were down, could tell the two apart.
Requiring that write would keep a range from ever replacing two dead servers.

**Cost.** A server may have adopted a lost map that served nothing, and then stops the cluster needlessly: 1 of 4,000 simulator seeds.

**Tests.** `ForkedHistory.NewerDisksKeepTheirFiles…`, `ForkedHistory.ARemovedLiveServerBringsNoEntry…`, and
`test_replaced_clusters.py::test_newer_directories_stop_a_cluster_that_continued_from_an_old_one_and_bring_their_rows_back`.
