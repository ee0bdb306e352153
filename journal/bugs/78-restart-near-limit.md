# Restarted servers exchanged their tokens, and overfilled

An independent, model-run stress check found that one restart in a cluster over 95% full never settled. A later check of the core found
worse: after a stop and start at 80%, rows reached 142% of the limit, workers were refused, and 12 of 28 runs did not settle.

**Cause.** The first vacant position of the ring went to whichever server had registered. That server loaded its own replicas for
rebuilds and received another share as copies. Full servers then held each other's replicas, and no exchange had room to begin.

**Fix.**
- A server first takes the position of the process whose directory or name it has.
- A spare leaves alone a position whose ranges still wait for that server's files, unless the ring is too small without it. The
  first version waited without bound, and an independent, model-run check stalled a cluster whose other servers returned under new names.
  A rebuild now takes a spare once no server has registered for 2 s.
- A rebuild from stop files takes no joiner that lacks the memory, until no server has registered for 10 s. Without that bound, a
  second check stalled a full cluster of which two servers stayed away. It keeps waiting while some range needs a stopped server,
  since training then waits anyway.
- A finished rebuild shows how much memory a share needs. Before that, the first joiners of a restart were chosen without any limit.
- A replica outside a server's own share must leave room for that share, and a rebuild counts like a copy.
- A new server's memory is known before it is admitted, so it no longer seems larger than a full one.

**Cost.** Near the limit, a repair may wait for the right server instead of filling another. Servers that start over 10 s apart can
still take a cluster that is nearly full past its limit for a while, if every range has a server but one lacks a second participant.

**Later.** The bound of 10 s is gone. Such a range now waits until its stopped members start or are removed, and `status` says so: overfilled servers
refused the new rows of all their ranges, so the bound only replaced a clear wait with errors.

**Tests.** `RestartTest`, `test_servers_that_start_far_apart_stay_within_their_memory` and
`test_servers_that_have_every_range_stay_within_their_memory_until_the_others_start`.
