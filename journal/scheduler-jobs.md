# One command for a scheduler's job

## Problem

An independent, model-run study deployed 0.3.0 under Slurm. Its job script had 19 dense lines. It was not requeued after a preemption, waited for an operator
after a repaired node failure and on fewer nodes, and once started an empty model without an error.

## Decisions

| Question | Option | Verdict |
|---|---|---|
| etcd's data | In the run directory | Rejected: its members' addresses change with the hosts, and it needs fast syncs |
| | New for each attempt | Chosen. The managers already refill a wiped etcd from the servers. Only the checkpoint catalog is not there, so the tasks copy it to a file each second |
| Coordination | Rank 0 over TCP | Rejected: the others need its address through a file anyway, and its node may fail |
| | One file per task | Chosen. A timeout there can only end a job early |
| Fewer hosts | Drain the surplus servers | Rejected: it moves a share of the model at each start, and the next attempt may have more hosts |
| | Start a server on every directory | Chosen. Failure domains are hosts, so replicas stay apart |
| A missing witness | Remove it automatically | Rejected: a paused server's save may be older than the crashed members, and one range would silently go back |
| | Treat it as a loss | Chosen: the job fails, or with `--allow-rollback` all ranges go back together. That left no way to use the other saves, so `--accept-data-loss` removes it on request |
| When a model is lost | Only the managers' verdict | It never comes while they wait for a witness |
| | Also 20 s without a byte read or loaded, once a server runs on every directory | Chosen. Nothing else can arrive |

`--allow-rollback` is off because it discards acknowledged pushes. Workers that take their position from the cluster (`last_step`, `resume`, queues) only repeat work.

## Wrong guess

A node failure followed by a requeue was expected to work already. Under a real Slurm the next attempt waited for the evicted server: any server that
may have data was a witness when directories confirm a map. Now, if every server of every range left a stop marker, no other server is asked. That gives up the detection
of one case: a wiped etcd together with old copies of all those directories, while a server outside the ranges has a later map.

An independent, model-run check then ran 46 attempts with random signals and crashes without a loss, but found two faults. CLI11 split the worker's
argument `[64,32]` in two. An older copy of `servers/` served silently; each directory now records the number of the last start, which also covers missing ones.

## Options from the environment

CLI11's `envname` silently ignores a value that fails validation, so the variables become arguments before parsing. They include the subcommand's name,
because `up` and `run` pass their environment to the nodes, and Kubernetes defines variables such as `CHAINPS_METRICS_PORT` for services. `CHAINPS_CLUSTER`
does not apply to `bench`, which would otherwise load a production cluster.
