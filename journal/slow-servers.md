# Replacing a slow server

Every push touches every range, so a server with 60 ms of delay, 1% packet loss or too little CPU time delays all workers. The managers
replace it only once a link lags by 200 ms. [patches/slow-servers.patch](patches/slow-servers.patch) lowers that to 25 ms or 0.4% of
retransmitted segments. **It is not applied**, because a wrong verdict costs a full copy and it has never run on a real cluster.

## Design

A server is slow if its links to most of its peers lag or lose packets for 3 s, and three quarters of the other links are eight times
better. Overload also queues at one server, so no other server's thread may be over 80% busy, and the server must have carried at least
half as much traffic without lag before. A spare with enough memory must exist.

It is evicted, not drained: a draining member delays every push until its copies end, and may be their source. It stays out for 30 s,
doubling with each repetition, unless a range lacks a replica. Otherwise it would catch up as a standby at once.

## Tested

- In the simulator, a server with 60 ms of delay or loop iterations of 40 ms is evicted within 5 s, stays out, and returns when
  needed. Nobody is evicted without a spare, or when all servers are slow.
- Unit tests with constructed heartbeats cover loss, short episodes, a busy peer and a rise in traffic.
- 1,000 random seeds pass, but none of them reaches the eviction.

## Untested

- The TCP segment counts and the event loop's busy time. The simulator has neither.
- False verdicts on a real cluster: under overload, with a hot range, on limited links, or with a busy loop on every core.
- The eviction combined with other faults, which needs a random fault that lasts long enough.
