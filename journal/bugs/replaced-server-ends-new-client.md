# A replaced server ended a client of the restored cluster

- **Found by** the simulator: seeds 20174451, 20275330 and 20277502 on 2883887.
- **Symptom.** A worker of a restored cluster failed for good with `kWrongCluster`.
- **Cause.** The address of a new server led to a surviving server of the replaced cluster, which gave that answer to any other cluster id.
- **Fix.** A client's first frame states its restore generation. A server of a lower one answers `kUnavailable`, so the client retries.
- **Cost.** None. The frame belongs to wire protocol 3, which is unreleased.
- **Test.** `ClientHelloTest.AServerThatOutlivedARestoreEndsNoClientOfTheRestoredCluster`.

An independent, model-run check of the core then found the same in a manager that was cut off during a restore: it failed the new
clients' table calls. Those state the generation too, and are retried at another manager. The test is
`ManagerNodeTest.AManagerThatMissedARestoreLetsTheRestoredClustersClientsRetry`.
