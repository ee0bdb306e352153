# The cost of a message

## Problem

Twice the throughput of ps-lite (82 to 95 us per pair on this machine) leaves 41 to 47 us per pair for three replicas.
A saturated server thread takes about 60 us. A profile puts three quarters of it in the kernel, spread over dozens of
functions that each miss the cache on a cold socket. Over loopback, the sender also runs the receiver's TCP input.

## Other transports

A 30-line echo server, without rows or replication, answered 15,000 pairs a second from 2,000 sockets on one core, with
timed polling. Server CPU per pair, three alternating runs:

| Transport | us per pair |
|---|---|
| TCP, epoll, CUBIC (kept) | 33.5, 33.4, 32.9 |
| Reno | 33.4, 31.6, 34.1 |
| Edge-triggered epoll | 33.6, 33.3, 33.8 |
| Acknowledgements delayed by clearing `TCP_QUICKACK` | 34.6, 36.1, 34.8 |
| io_uring: batched receives and sends, registered files, deferred task work | 34.3, 32.8, 35.3 |
| UDP, one server socket | 28.2, 28.1, 28.3 |
| Unix sockets | 24.5, 23.8, 24.3 |

System call entry is not the cost, so io_uring gains nothing. UDP would save 5 of 60 us before it paid for
authentication, fragmentation and congestion control. Unix sockets would improve only benchmarks on one machine.

## Roofline

33 us for the four client messages, 5 us for two batched chain hops, and 9 us for three applies and one gather of 32 rows
at 70 ns: 47 us. A bare chain without sessions or failure handling, whose pulls skip the chain, measures 52 us. So the
budget for 2x is at or below the roofline while each request and reply is its own TCP write. Only fewer messages help;
[fused-step.md](fused-step.md) has that attempt.

## Local tuning

capacity.toml at 12,500 pairs a second per server, one thread each, server CPU per pair in three rounds. The machine was
busy, and its drift was larger than any difference, so none was kept.

| Change | us per pair |
|---|---|
| None | 73, 76, 76 |
| Clear `TCP_QUICKACK` before each read | 75, 78, 74 |
| Fixed receive buffers | 70, 76, 72 |
| Poll every 1 ms (larger link batches) | 74, 75, 68 |
| Acknowledge upstream every 5 ms | 73, 64, 69 |
| Prefetch index buckets when a fragment is staged | 77, 60, 76 |
| Prefetch gradients before applying | 73, 57, 74 |

## Latency against CPU

The standard load with a tenth of the rows, on a quiet machine, three alternating runs of 4 s:

| Polling interval, threads per server | Push p50 | Push p99 | Server us per pair |
|---|---|---|---|
| 250 us, 2 (kept) | 2.5 to 2.7 ms | 4.6 to 7.6 ms | 98 to 103 |
| 80 us, 2 | 1.7 to 1.9 ms | 5.8 to 7.5 ms | 113 to 117 |
| 250 us, 1 | 5.0 to 12.4 ms | 9.1 to 86 ms | 75 to 81 |
| 80 us, 1 | 5.6 to 7.4 ms | 12 to 23 ms | 79 to 83 |

The shorter interval improves the median but not the p99, and costs 15% more CPU.
