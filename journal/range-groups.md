# Range groups

## Problem

With four socket writes per pair, the roofline was 47 us, and twice ps-lite's throughput lay below it
([transport-cost.md](transport-cost.md)). A worker that could not reach a head also stalled for good.

## The prototype

An earlier prototype on 43b1c96 measured each change alone, as saturated throughput without TLS over loopback. These were not
repeated, and its patches are not in this repository.

| Change | Throughput | Built |
|---|---|---|
| Groups of three ranges | 1.41 | Yes |
| The same, but pushes go straight to their heads | 1.36 | No |
| The worker controls its pure ACKs | 1.20 (1.01 with an emulated NIC) | Yes |
| Branchless lookup, huge-page buffers and session prefetch | 1.09 | Yes |
| UDP with GSO; it added 10% to groups, and took aligned p99 from 106 to 735 ms | 1.45 | No |
| vmsplice; larger link batches; deferred apply; row prefetch across entries | 0.98 to 1.03 | No |
| The head replies on the request's socket | 0.83 | Only for a worker that cannot hear the tail |

## Decisions

These were decided by reasoning, except where a figure is given.

| Question | Chosen | Rejected |
|---|---|---|
| How does a gateway know a group's size? | A flag on every request but the last, and the request ids | A count per client, which mixes concurrent calls |
| A group's ranges are on different threads | Any thread serves the connection, and passes frames through bounded queues | Separate I/O threads: the links and applies of all three replicas would stay on one thread |
| Connections | Idle ones to all members | Only to gateways: a crash would then start 700 handshakes on each of four servers |
| Thread of a range | One per round of tokens, if rounds fill the threads evenly | The same with three servers: a lone worker's step seemed 10 to 25% slower, on a loaded machine. The revert was not timed. |
| Few clients | The direct route below 8 clients ([worker-wakeups.md](worker-wakeups.md)) | Always groups: up to 50% slower for a lone worker |

## Results

Groups and the new TLS record layer together (a8d2ba8), on capacity.toml with two unpinned threads per server, saturated, in three
alternating runs: 19,201, 18,425 and 19,198 pairs/s per server, against 9,394, 9,828 and 8,869 on 43b1c96. Worker CPU fell from 105
to 48 us per pair. Groups alone were timed only once, on a loaded machine with the old record layer: 12,584 against 6,009.

One profile of a server at 81 us per pair, on a processor without AVX-512: the cipher 28%, row lookups and applies 18%, kernel
copies 9%. Relaying raises the bytes that a pair encrypts or decrypts from 48 to 64 KiB, so the cost is now mostly per byte. The next
steps are an AES-GCM with 256-bit VAES, and sending pushes straight to their heads while grouping only their replies.

## Wrong guesses

- The first planner put every client on the same three gateways after a crash. Groups are now planned as if joiners were members.
- `--find-capacity` returned 9,806 pairs/s in five searches on two machines. Its first probe met a cold cluster and failed,
  which bounded the search. It now starts with an overload.
- Aligned steps and the cost of relaying are the subject of [relay-cache.md](relay-cache.md).
- With a busy loop on every core, 54% of the steps completed, against 96% on 43b1c96. The additional hops were suspected, but
  `group_ranges = false` was as slow. The cause was [the polling rule](event-loop.md#when-to-poll).
