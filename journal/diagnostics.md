# Diagnosing an incident

A server was killed, another paused and a third restarted under load. Afterwards `status` said only `Healthy`. The reason for each
eviction was in the log of whichever manager had won the compare-and-swap. The paused server's log mentioned neither its pause nor its
eviction, and no metric showed that any call had waited.

## Where latency is measured

| Option | Outcome |
|---|---|
| At the head, from an entry's arrival to its acknowledgement | Not built. It adds work to every entry, and misses the time that a request spends at a dead head, which is most of a failover. |
| A metrics port in each worker | Not built. Thousands of short-lived training processes are poor scrape targets. |
| Workers time their calls, and report to one server | Chosen. It also gives a server the worker's name, of which the replicated state has only a hash. |

A call is timed with the event loop's cached time. In a profile of `standard.toml` with `duration_s=5` and no faults, the reporter's own
functions had 8 of 142,000 samples; that excludes its allocation and its socket write.

The first version sent reports from a timer, and failed the test that a step fires no timer. The end of a call now triggers them, so
a worker that stops calling leaves up to 2 s unreported.

## Where a failure's reason is kept

A message from the proposer to the other managers would have left the stored format alone. It could be lost with the proposer, though,
and would not reach the evicted server. The reason is therefore a field of the server's record in the map. The history stays in each
manager's memory, because the map goes to every worker.

An orderly stop passes through an eviction, which the history at first counted, so that a rolling update would have raised an alert.
