# The cost of a message

## Problem

Twice the throughput of ps-lite (82 to 95 us per pair on this machine) leaves 41 to 47 us per pair for three replicas.
A saturated server thread takes about 60 us. A profile puts three quarters of it in the kernel, spread over dozens of
functions that each miss the cache on a cold socket. Over loopback, the sender also runs the receiver's TCP input.

The goal was missed. Alternating runs against ps-lite gave ratios of 0.96, then 1.33, 1.20 and 1.11 on a later commit, and
1.29, 1.08 and 0.75 on bb8fa41.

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

Separate runs could not resolve any of these changes, because the machine's speed drifts by 30% between them. A temporary
build therefore switched variants every 300 ms within one run of capacity.toml, with each server pinned to a core, and
counted the last 200 ms of each period. The table gives saturated throughput relative to no change (11,000 to 16,700
pairs/s per core): the median and range of six runs on an otherwise idle machine.

| Change, alone | Throughput | Kept |
|---|---|---|
| Clear `TCP_QUICKACK` before each read from a client | 1.09 (0.99-1.18) | Yes |
| Prefetch headers, sessions and connections per batch | 0.97 (0.92-1.10); 3% less CPU below saturation | No |
| Edge-triggered epoll, serving a step's pull before new pushes | 0.99 (0.96-1.12) | No |
| Read only 96 KiB from clients per iteration, so that less data is in flight | 0.93 (0.81-0.98) | No |
| Acknowledge upstream every 20 ms | 1.00 (0.88-1.15) | No |
| Prefetch one index bucket instead of two | 1.01 (0.93-1.12) | No |
| Prefetch the gradients | 0.96 (0.84-1.06) | No |
| Poll every 500 us, after any event | 0.94 (0.85-1.12) | No |

An acknowledgement is a packet of its own once a reply is more than 40 ms late, so the first change helps only during a
backlog, and costs about 1 us per pair otherwise.

The guess behind the third and fourth was that a backlog lowers throughput by pushing sockets and gradients out of the
cache. They are cold at any load: 128 workers instead of 2,000 save only a fifth.

Huge pages and no trimming for `malloc` saved 12% on 8-core machines whose memory was untouched, and nothing on a warm one.

## Tuning with range groups and TLS

Variants again alternated within a run of capacity.toml, every 110 to 260 ms, with a fixed number of steps in flight. Other
work kept the load average between 28 and 180, so a difference of a few percent in one run is noise.

The first runs resolved little, because the bottleneck moved between servers every few hundred milliseconds, and the other
servers spent their spare time on smaller batches. In the runs below, one server spins for a third of its time, which makes
it the bottleneck. The figure is its remaining CPU time per pair, relative to the same build without the change.

| Change, alone | CPU time, by run | Kept |
|---|---|---|
| The client times its ACKs (2.9 to 2.5 packets per pair) | 0.93, 0.91 | Yes |
| Buffer blocks on huge pages | 0.96, 0.93 | Yes |
| A chain link writes every 48 KiB, instead of once per iteration | 0.97, 0.96 | Yes |
| Read 256 KiB from clients per iteration, instead of 1 MiB | 0.94, 0.99 | No |
| The same with 128 KiB | 0.93 | No |
| 128 KiB from clients, and from each link | 0.91, 1.00 | No |
| Start timed polling after one event instead of four | 0.92, 0.92 | No |

Without the handicap, the three kept changes together gave 1.14 times the throughput for 0.92 times the CPU time, the
medians of 52 alternations. Two identical variants in that run differed by 7% in throughput and 2% in CPU time.

- **ACKs.** After an idle period Linux acknowledged the push's reply at once, although the pull follows, and the pull's reply
  from a timer. Reversing both leaves one pure ACK per connection and step; either half alone gained under 4%. A client that
  never idles would pay a packet for it, so the client follows what happened in its last step. Over loopback the gain is
  larger than between machines, because the client's core processes the ACK: a prototype gained 1% with an emulated NIC.
- **Huge pages.** A prototype prefaulted them, for 35 MB in each worker process. The arena is now created when a process has
  4 MiB in flight, and grows with its demand up to 32 MiB.
- **Smaller budgets** did not raise the throughput of a ring without a handicapped server (0.96 to 0.98). Nor did
  they help aligned steps by keeping pulls behind pushes. In three alternating runs on a quiet Zen 3 machine, push p99 was 95-246 ms
  with 1 MiB and 100-108 ms with 128 KiB for capacity.toml, and 105-151 ms against 112-119 ms for standard.toml.
- **Earlier polling** spares the bottleneck from waking its peers, but adds up to 250 us to each hop of a lone worker.
- **Socket buffers** were left to autotuning: `ss` showed a saturated link limited by its receive window for 0.6% of the time.

Before these changes a saturated server spent 39% of its time in system calls (28% in sends, of which 4% woke the receiver),
17% in AES-GCM and 22% on rows. The cipher reached only a third of the speed that it has on cached data.

## What the time depends on

Saturated server CPU per pair on 8-core machines, the median of six:

| capacity.toml | us |
|---|---|
| Unchanged | 80 |
| 16,384 rows, which fit the cache | 77 |
| 128 workers | 62 |
| One replica | 46 |
| Width 4 instead of 64 | 46 |

Row accesses are not the cost, although the profile attributes 15% to them. More than half is the fixed cost of the
messages, and the rest is moving 8 KiB between cores four times. Neither can be removed while each request and reply is
its own TCP write of float32 values.

## Latency against CPU

The standard load with a tenth of the rows, on a quiet machine, three alternating runs of 4 s:

| Polling interval, threads per server | Push p50 | Push p99 | Server us per pair |
|---|---|---|---|
| 250 us, 2 (kept) | 2.5 to 2.7 ms | 4.6 to 7.6 ms | 98 to 103 |
| 80 us, 2 | 1.7 to 1.9 ms | 5.8 to 7.5 ms | 113 to 117 |
| 250 us, 1 | 5.0 to 12.4 ms | 9.1 to 86 ms | 75 to 81 |
| 80 us, 1 | 5.6 to 7.4 ms | 12 to 23 ms | 79 to 83 |

The shorter interval improves the median but not the p99, and costs 15% more CPU.
