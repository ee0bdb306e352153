# The size of a request

## Problem

A push sent one fragment per range, so one frame could have 256 MiB. With one range, one spare and links that shared
1 Gbit/s, a single push of that size evicted three healthy servers in turn and was never acknowledged: a link counts as
silent until a whole frame arrives, and each new epoch made the client send the frame again.

The code showed three more costs of that limit. Each connection could pin 256 MiB with an incomplete frame. Applying the
fragment was one step of the event loop, and for 22 million rows of dim 1 that takes several failure timeouts. An 8 KiB
pull could make a tail build a 256 MiB reply, even for a client that had stopped reading.

## Options

- **Count partial frames as activity.** Not built: it repairs only the link's silence. Pings, the head's stall timer and
  the client's timeout would each need their own exception.
- **Interleave pieces of large frames with other traffic.** Not built: entries must stay in order, so the range still
  stalls, and neither memory nor the time to apply is bounded.
- **Several fragments of 1 MiB per range** (chosen). Recovery already adds up row counts, so only the duplicate check
  needed a new field. A server can then refuse every frame and reply above 4 MiB.

A commit would still have applied all fragments at once. Applying them from a timer would make a replica's state depend
on more than its log index, which copies and digests rely on. Instead an entry applies at most two extra fragments, and
answers `kApplying` while committed ones remain; the client repeats its request. This costs one chain round trip per
2 MiB, and nothing for pushes of up to 3 MiB per range.

## Result

On the same network the largest push and a pull of its rows take 9.5 s with dim 65,536 and 19 s with dim 1, with no
eviction and at most 3 retries for 256 fragments.

A tail now checks for congestion before it reads rows, and a thread's reply backlog has a total limit. 100 clients that
request 200 GiB and read nothing grow a server by 400 MiB; the limit per connection alone allows 3.2 GiB. Testing this also
showed that a congested link dropped relayed replies, even refusals. It now relays `RETRY` in place of the rows.

## Narrow rows

On a busy machine, the largest push with dim 1 still evicted servers in two of about ten runs. Two things in the code could
each occupy an event loop for a failure timeout, and both were changed together. A member that had fallen behind its tail
applied everything acknowledged in one iteration; it now applies about 1 MiB per range and iteration. And 1 MiB held 87,000
rows, each a cache miss; a request now has at most 16,384.
