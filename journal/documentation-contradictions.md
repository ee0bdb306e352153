# Contradictions between the documents

An independent, model-run reading of 0.2.0 listed 23 places where two documents disagreed. Each was resolved in favor of the stronger promise, unless
the last column says why that cannot be kept.

| No. | Subject | Outcome |
|---|---|---|
| 1, 2 | Pushes acknowledged by fewer than three servers; live servers counted as failures | Kept by synced epochs. Only dead servers count. |
| 3, 4 | An old directory together with a restored etcd; one disk used without `--accept-data-loss` | Kept, except for the undetectable rollbacks that docs/guarantees.md lists: no running process holds evidence of them. |
| 5 | Three disks or two; the last 100 ms of etcd | No push is lost in either case. docs/durability.md states when two disks acknowledge. |
| 6 | Success within 2 s | Two conditions remain. Repairs wait until the servers have confirmed the map, or a rollback could fork the cluster. The timeout for a server that sends heartbeats but makes no progress grows with recent evictions, or a repair's load could evict every server. `RETRY` within 2 s holds regardless. |
| 7 | The stall of a hanging server | The README gives both figures. |
| 8 | Push p99 | The README lists the misses. |
| 9 | A refused push with `kRange` | Ranges apply such a push independently, which is that option's purpose. The promise names the default. |
| 10 | Previews of `push_pull` | Later reads never reflect fewer updates. The order of updates, and so a previewed value, cannot be fixed before the commit. |
| 11, 13 | Replicas during planned changes; one saved directory | Nothing is lost in either case. docs/stopping.md states the replicas of a rolling update, and that one server waits for a second. |
| 12 | `forget-workers` and a live worker | A cut-off worker cannot be told from a dead one. docs/resizing.md states the error that it gets. |
| 14 | Workers during a stop | They wait up to the timeout that their caller chose. |
| 15 | A restarted server | It has no replica in memory, and its files count in rebuilds. |
| 16 | `restore` verified its files only after the servers were destroyed | The procedure verifies first, and keeps the data directories. |
| 17 | The exit code of `down` after a loss | It is 1. |
| 18 | Restarting an evicted server | Both alerts say not to while a range is stalled. |
| 19 | Disk size | docs/operations.md gives the factor of five. |
| 20 | What a peer without credentials can do | docs/security.md names each port's exposure. |
| 21, 22 | Exactly-once batches; differences from `torch.nn` | docs/pytorch.md refers to the differences of state dictionaries. Bit-identical results are promised only for the click model with one worker. |
| 23 | The traffic of range groups | The figures had different bases: half more between servers, a third more in total. |
