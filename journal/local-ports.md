# The ports of a local cluster

A local cluster with disk durability resumes on its recorded ports. The kernel had chosen them from its ephemeral range,
so any socket could take one while the cluster was down. With 12 clusters running in parallel:

| Ports | Failed resumptions |
|---|---|
| Ephemeral; only client ports are reserved again | 1 of 40 ("address already in use") |
| Consecutive, from a random start between 10,000 and 29,999; all are reserved again (kept) | 0 of 40 |

The sample is too small to prove the gain, which rests on Linux assigning no port below 32,768 by default. Another local
cluster can still take the ports of one that is down. A loopback address per cluster would exclude that too, and was not tried.
