# The promises, checked on real processes

An independent, model-run check held what clients sent and received under faults against the promises of the requirements and the manual.
It found no lost, repeated or partial push and no wrong value. It found one broken promise, about pinned checkpoints.
The figures are those of its repetition on 961f6da5. Its scripts are kept outside the repository.

## Method

The check used the Python package, the command line, and the tests' hosts in network namespaces, with three managers and three or more servers. Each client compared its replies with an exact float32 model.

| Clients | Calls | Model | Steps or calls |
|---|---|---|---|
| Four named workers, one with `bfloat16` and one with pending steps | Push, `push_pull`, assign, delete and refused pushes, with all five optimizers | Rows and optimizer state. A digest per step verifies restarts, checkpoints and rollbacks | 44,046 |
| Two readers | Pulls of counters that all workers increment, one reader after `sync` | The flushed and acknowledged counts | 427,174 and 9,194 |
| Three ranks of a shared session | The same writes, on overlapping ids | A replay up to `last_step` | 8,098 |
| Two consumers of a queue | Three pushes per batch, with a lease of 1 s | Each shard has a prefix of its pushes; finally all, once | 13,351 batches, 41 repeated |
| Two pipelined workers | Five pushes and three pulls in flight, of up to about 13 MB. Rows of 1 to 65,536 values, duplicate ids, bfloat16 tensors | Each pulled row equals that of one step between the acknowledged and the submitted | 7,725 |

Seven runs, with both durabilities, had 165 random faults. Eleven runs on earlier commits had 322 more.

| Fault | Count |
|---|---|
| SIGKILL of one, two or all servers, also during a repair; SIGTERM and SIGINT | 23 |
| Killed or paused clients, also with a staged push | 16 |
| Partitions, also while all managers restart | 10 |
| A server returns with an old or empty directory, alone or after others have crashed or stopped | 14 |
| One to three managers return with old or empty disks | 9 |
| All managers return to old images while a partition is reversed, in half of the cases after new servers have started | 16 |
| Most managers lose power together with a server that stays down | 10 |
| Nodes lose their unsynced writes: each has ext4 on a loop device, which is shut down without a flush | 27 |
| Another program fills the disks of servers and managers, also during stops and crashes | 12 |
| A split, and then a pause or crash during the merge | 3 |
| Checkpoints during faults, altered tables, and 11 draws of a rollback, of which 10 had a checkpoint to return to | 25 |

Two more runs took 36 checkpoints, 15 of them increments, through crashes, pauses and resizes. One wrote to a MinIO on loopback, which was also killed or paused.

The checkers reported the seeded bugs `lose_update`, `double_update` and `no_sync`. In one run, the shared, queue and pipelined clients missed `stale_pull`, which affects only a pull that commits its worker's seventh push.

## Verdicts

| Promise | Verdict |
|---|---|
| An acknowledged push is applied once, and survives two crashes | Held |
| A pull has the worker's acknowledged pushes, never goes backward, and reads each row whole | Held, also for `push_pull`, bfloat16, and large and pipelined calls |
| After `flush` or `sync`, other workers see the pushes | Held |
| An unacknowledged or refused push is applied whole or not at all, and `last_step` tells which | Held |
| A reconfiguration delays a call by at most 2 s, and drops none | No call was dropped. In 19 crashes or stops of one or two servers, the longest small push took 511 ms. Other faults were not judged, because the machine was overloaded |
| Old or empty disks, and a wiped or restored etcd, cause no stale service | Held, without an operator |
| Training continues after most managers and one of four or more servers lose power | Held in 10 of 10; without the [voters](map-quorum.md), in 0 of 11 |
| With disk durability a power loss loses nothing; nor does one of a pair that syncs, or one after a stop | Held |
| A checkpoint, an export and `down` are synced when they return | Held |
| A full disk delays pushes and stops, and loses nothing | Held |
| At the memory limit, a push fails whole | Held, for rows of 1 to 1,024 values |
| Copies, catch-ups, splits and merges leave equal replicas | Held, by `verify` and the model. Which copies were resumed was not recorded |
| A deletion is a push; no row expires early or returns | Held |
| Pending steps are applied as a prefix | Held |
| A shared step takes effect for all ranks or none | Held |
| A queue applies each batch once, across takeovers and rollbacks | Held |
| A checkpoint has a prefix of each worker's pushes, with all that were acknowledged before it; restores and rollbacks return to it | Held, also for increments and S3 |
| Each published version has whole pushes | Held, in 61 versions |
| A pinned checkpoint is never deleted | **Broken** if etcd returns to images from before the pin: retention then deletes the checkpoint. The manual now says so |

Not covered: the full load and its p99, copies of 1.5 GB, separate machines, PyTorch, upgrades, `atomicity = kRange`, and three crashes
[before a pair has its snapshots](bugs/pair-crashes-before-its-snapshots.md).

## Errors of the check

Seven runs failed through the scripts, and are not counted above. Two took a refused last step for an acknowledged one. Two restored an old directory
without syncing it, so the next power loss emptied its `disk-id`, and the server refused to start. One kept a publisher of a deleted cluster, in one a shell's SIGHUP stopped a server,
and one required a pin to survive a wipe of etcd, which led to the finding above.
