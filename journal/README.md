# Journal

Each file has one decision: the problem, the options with their measurements, and what failed. A file describes its own time; [docs/](../docs/architecture.md)
describes the present. [bugs/](bugs) has one file per bug, and [patches/](patches) the code of designs that were not merged.

## Replication and pushes

- [Atomic pushes against per-range application](atomic-push.md)
- [Every request is a log entry](requests-as-log-entries.md)
- [When a client resends](client-retries.md)
- [A conditional write for loads](conditional-write.md)
- [The order of overwrites and pushes](write-order.md)
- [Altering a table: one push, one definition](table-definitions.md)
- [Pushes of 2 GiB: flow control, and commits without repeats](large-push-flow-control.md)
- [One memory account, and one window per range](flow-control.md)
- [Under overload, a client sends headers first](fragment-announcements.md)
- [Records of past workers](worker-records.md)
- [Short absences](short-absences.md)
- [Copies and checkpoints that resume](resumed-copies.md)
- [The rate of a copy](copy-rate.md)
- [A split is a map change](splits.md)
- [Merging ranges](merges.md)

## Rows and memory

- [Row store](row-store.md)
- [Rows in partitions, with deletion and expiry](row-partitions.md)
- [Repairs and row creation in the partitioned row store](slower-repairs.md)
- [Row creation, exports and short sections](row-creation.md)
- [Checking churn](churn.md)
- [The memory limit](memory-limit.md)
- [Assigning a row under FTRL](ftrl-warm-start.md)

## Failure detection and failover

- [Failure detection](failure-detection.md)
- [Crash verdicts](crash-verdicts.md)
- [Latency during a failover](failover-latency.md)
- [The time of a silent failover](failover-timeline.md)
- [Failover under packet loss](packet-loss.md)
- [Replacing a slow server](slow-servers.md)
- [When a live server is evicted](eviction-rules.md)
- [A slow server passes its clients to its neighbours](load-shedding.md)
- [Catching up after a fault](catch-up.md)
- [Names, stalled connections and the log](connections.md)

## Managers, etcd and placement

- [What the managers keep in etcd](configuration-store.md)
- [How an etcd member restarts](etcd-rejoin.md)
- [Orderly restarts of managers](etcd-stop-token.md)
- [A recovery of the map that does without one server](map-quorum.md)
- [Old and empty disks](old-disks.md)
- [Placement of ranges on servers](placement.md)
- [Planned chains](placement-planner.md)
- [Resizing](resizing.md)
- [A control plane for 1,000 servers](control-plane.md)

## Disks and stops

- [Disk durability](disk-durability.md)
- [Syncs in rounds](sync-rounds.md)
- [Orderly stops](orderly-stop.md)
- [Saves that SIGKILL interrupts](partial-saves.md)
- [A save that runs ahead of the signal](background-save.md)
- [One deadline for the drain of a stop](stop-deadline.md)
- [One capacity: a server holds only what it can save](one-capacity.md)
- [A push limit that can fall to 0](push-limit-without-a-floor.md)
- [A data directory is a descriptor with an id](data-directory-descriptor.md)
- [A restarted range is synced until a checkpoint](synced-until-checkpoint.md)
- [A snapshot began before the file that its predecessor had replaced was gone](snapshot-before-removal.md)
- [Changing a stored format](stored-formats.md)

## Checkpoints and serving

- [Checkpoints](checkpoints.md)
- [Who may remove a checkpoint](checkpoint-ownership.md)
- [Keeping checkpoints through drains](checkpoint-handover.md)
- [The managers own restores](restore-in-place.md)
- [Rollback and retention](rollback.md)
- [Incremental checkpoints](incremental-checkpoints.md)
- [Checkpoints in an object store](object-storage.md)
- [Serving a trained model](serving.md)

## The speed of a step

- [The baseline](baseline.md)
- [The event loop and its connections](event-loop.md)
- [The cost of a message](transport-cost.md)
- [Fewer packets per server](link-pacing.md)
- [TLS records without libssl](tls-record-layer.md)
- [Fewer bytes, fewer copies and encryption](wire-trade-offs.md)
- [The size of a request](request-size.md)
- [Range groups](range-groups.md)
- [Relayed requests and bursts](relay-cache.md)
- [Fewer messages per step](fused-step.md)
- [A worker's wake-ups](worker-wakeups.md)
- [The server's path of a step](step-path.md)
- [Large calls: threads, one pass, and bfloat16 arrays](large-calls.md)
- [Small calls in the client](small-calls.md)
- [Large requests on the server](large-requests.md)
- [A window of pending steps](pending-steps.md)
- [Workloads that nobody had tuned for](untuned-workloads.md)
- [The cost of the fixes on the standard workload](fix-costs-standard-workload.md)
- [The cost of the lifecycle changes on the standard workload](lifecycle-costs-standard-workload.md)
- [Performance figures from the development of 0.4.0](earlier-performance.md)
- [0.4.0 and its successor at the limits](limits-comparison.md)
- [Comparing 0.4.0 with 0.3.0 and 0.1.0](release-comparison.md)

## Many machines and workers

- [Where the time goes at full size](time-at-full-size.md)
- [Runs on separate machines](separate-machines.md)
- [256 servers and 10,000 sessions on separate machines](many-stalled-sessions.md)
- [64 servers and 2,000 workers, with paced links and shedding](full-size-with-shedding.md)
- [The loss of a zone with a reserve](zone-loss-with-a-reserve.md)
- [Pushes that pass those of slow and old workers](queue-bypass.md)
- [One connection per server](one-connection-per-server.md)
- [Thousands of stalled workers](retry-budgets.md)
- [One session per machine](shared-sessions.md)

## Python and PyTorch

- [Python client and PyTorch modules](python-client.md)
- [Setup, later writes and states in chainps.torch](pytorch-setup.md)
- [Separate embedding modules](separate-modules.md)
- [Resuming a PyTorch job, and state dictionaries](resuming.md)
- [Restarts of a PyTorch job: a position instead of guesses](restart-rules.md)
- [Waiting for the pushes of other ranks](order-of-rank-pushes.md)
- [Lookups on a GPU, and TorchRec](gpu-trainers.md)
- [Stateful loaders](stateful-loaders.md)
- [Which mistakes a job can detect](undetected-mistakes.md)
- [A backup for values that a batch swaps out](swap-backup.md)
- [Mistakes that no library can refuse](undecidable-mistakes.md)
- [One numbering of a batch's pushes, which repeats their failures](push-offsets.md)
- [The shard queue](shard-queue.md)
- [AveragedDense](averaged-dense.md)

## Deployment and monitoring

- [The launcher only supervises](launcher-only-supervises.md)
- [The ports of a local cluster](local-ports.md)
- [One command for a scheduler's job](scheduler-jobs.md)
- [The Helm chart](kubernetes.md)
- [Where the cluster waits for an operator](waits-for-an-operator.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Diagnosing an incident](diagnostics.md)
- [Seeing that the data is bad](training-visibility.md)

## Tests and reviews

- [Deterministic simulation](simulator.md)
- [Checking every update at full load](bench-checker.md)
- [Generated PyTorch programs with crashes](generated-pytorch-programs.md)
- [Soak tests with random faults](soak.md)
- [Independent audit](audit.md)
- [The promises, checked on real processes](promise-check.md)
- [Contradictions between the documents](documentation-contradictions.md)
- [Tests that fail now and then](intermittent-tests.md)
- [Build time](build-time.md)
- [Leads on the control plane](leads-control-plane.md)
- [Leads about servers that led to no change](leads-servers.md)
- [Leads on the PyTorch connector](leads-pytorch.md)
- [Leads on the tools and the clients](leads-tools-and-clients.md)
