# One connection per server

## Problem

A worker connected to each thread that held a range, and to each thread of each spare. With four threads per server and a limit of 20,000 descriptors,
3d58bc7 refused workers long before 16,000 had connected (two of two runs). Most of these connections were idle, because range groups use one per server.

## Options

- **Always name a gateway.** No server changes, but the head would answer each direct request, which adds two network hops.
- **Derive the thread from the client's id.** The tail would know where to reply, but not whether the client is connected, and clients could not prefer idle threads.
- **Tell the other threads** (chosen). A thread announces each connection, disconnection and heartbeat to its siblings, in the batches that already pass between
  them. The tail replies, the head probes and sessions expire as if the client were connected to them. A direct request costs up to two more hops between threads.

The chosen thread never changes, because a new map would otherwise cost every client a handshake. Tools, clients with large calls, and a bench that simulates more
servers (`coalesce = false` with more ranges than servers) keep a connection per thread. The standard workload is the last case, so its connections are as before.

## Measurements

16,000 workers now connect to five servers of four threads in 11 to 12 s with TLS; see [retry-budgets.md](retry-budgets.md).

An attempt to time a lone worker with and without the switch compared nothing: with `threads=1`, a large call opens no further connection. The cost of the hops for few
workers is therefore not known. A later comparison with 3d58bc7, of a lone worker and of the standard workload with `coalesce = true`, ran while
the host withheld CPU time: the lone worker completed 108 to 690 steps before and 101 to 663 after, which shows nothing.
