# Every request is a log entry

## Problem

In the starting design a push is a log entry, but a pull is a separate query that travels down the chain in log order.
The query needs its own forwarding path, a queue at the tail, a probe that each joiner echoes, and a rule for a link
that reconnects and loses an entry while the query behind it survives. In a training loop every pull also carries a
commit, which is a log entry anyway, so each pull would put two messages on each link.

## Options

| Option | Messages per link per pair | Mechanisms |
|---|---|---|
| Entries and queries | 3 (stage, commit, query) | log, query queue, joiner probe, reconnect rule |
| Entries only | 2 (stage, pull with commit) | log |

Only the second was built; the first was rejected on this count, not on a measurement.

## Choice

Entries only. A pull is linearizable for the same reason as a write: it has an index in the one log, assigned after it
was issued. Only the tail gathers its rows. The costs are that upstream members retain about 400 bytes per pull for a
millisecond, and that joiner logs hold pulls too (5% more bytes for 32 rows of 64 floats).

The client's frame has room for the epoch and the index, so the head stamps the received bytes instead of adding a
header. A fragment is not copied in user space between the socket and the optimizer.

## Consequences

- `sync()` polls an entry that reports the oldest staged index, so servers keep no waiter state across failovers.
- `verify` sends entries that each hash one megabyte of rows. All members hash at the same index, so a live cluster is
  verified without a pause. This needs equal row order on all replicas, which the copy provides: it walks the rows in
  creation order to the end, instead of sending each new row out of order. Each created byte earns one byte outside the
  window, so the unsent remainder only shrinks.
