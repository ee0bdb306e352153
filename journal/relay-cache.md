# Relayed requests and bursts

## Problem

With range groups, a server's cost was mostly per byte. A fragment whose gateway is the tail went up two links and down the same two.
On average a body crossed three links instead of two, and a pair passed 64 KiB through the cipher instead of 48. On separate
machines, traffic between servers had grown from 33 to 50 MB/s.

When all workers were due at once, push p99 was 95 to 300 ms.

## Method

The machine's speed drifts by a factor of two within minutes, so a temporary build switched variants every 200 ms within one run
([patches/transport-variants.patch](patches/transport-variants.patch)). Throughput is that of capacity.toml with 700 or 1,400 workers
in a closed loop and one core per server, on Zen 5. Each figure is one run's median of 15 to 27 ratios to the neighbouring unchanged period.

## Throughput

| Change, alone | Throughput | Kept |
|---|---|---|
| Members keep what they relay, and only the header comes back | 1.16 | Yes |
| Read 256 KiB from clients per iteration, instead of 1 MiB | 1.05, 1.04 | No: slower bursts |
| Read 2 MiB from a link per iteration, instead of 256 KiB | 1.02, 1.05 | No: slower bursts |
| [Defer pulls](patches/deferred-pulls.patch) while a thread is busy with fragments | 1.07, 0.94 | No |
| Prefetch the cipher's output; its input; both | 1.01; 1.03; 0.99 | No |
| Keep the expanded key for successive records | 1.02 | No |
| Prefetch every record's first line before the others | 1.01 | No |
| Write links every 112 KiB instead of 48 | 0.95 | No |
| Do not clear `TCP_QUICKACK` before a read | 0.96 | No |

A cached request is named by a number that its sender assigns. The client's request id was rejected, because a replica's
content would then depend on clients never reusing one. Counting requests on both sides was rejected, because a member drops the
frames of other epochs.

Neither OpenSSL 3.6 nor a packaged alternative that links statically has AES-GCM for 256-bit VAES, so the cipher still costs more
on processors without AVX-512.

## Roofline

A server near capacity took 60 us per pair: system calls 21, rows 13, the cipher 10, and the rest in sessions, framing and interrupts.
The limits with warm caches are about 11 us for two thirds of a request and reply on cold sockets, 5 for two link hops, 9 for 128 rows,
and 4 for 48 KiB of AES-GCM: 29 us. The best saturated run took 42. The gap is cache and TLB misses, spread over a hundred functions;
the largest single one, the wait for buckets and records, is a tenth of the time.

The slowest core also sets the rate of the ring: six servers with even shares were 73 to 100% busy. Three times ps-lite needs about
49 us on the slowest core at a p99 of 50 ms. Untried: sending the head's row indexes with an entry, and moving clients to idle gateways.

## Bursts

The first burst set the p99 of a run: 160 to 300 ms against 60 to 85 for the later ones. It faulted in the buffers, and one huge page
fault takes up to 12 ms on these virtual machines. Servers now fault in 64 MiB at their start, and other processes 32 MiB in the
background once they have a few in flight. The first second's p99 was then 56 ms, and the next one's 55.

The bench added to the rest: each of 8 processes built 31 pushes of 512 KiB in turn before it read a reply. It now uses 16 for aligned
steps. A process per worker was slower (143 ms), because the machine is then out of cores.

What remains is work: a burst of standard.toml is 1.6 s of CPU time, on 16 server and 16 worker threads. Median p99 of a burst in ms,
with variants alternating between bursts:

| Change | standard.toml | capacity.toml |
|---|---|---|
| Deferred pulls, against none | 52 against 55 | 54 against 58 |
| 256 KiB from clients, against 1 MiB | 63 against 55 | 59 against 58 |
| Both | 65 against 55 | 56 against 58 |
| 4 MiB from clients | 53 against 54 | 53 against 57 |
| 2 MiB from a link | 62 against 54 | 61 against 57 |

Three and four threads per server gave 64 and 71 ms for standard.toml and 53 and 46 ms for capacity.toml, against 57 and 55 with two
(single runs, with both changes of the third row). 4 MiB from clients cost 4% of the throughput.

Deferring pulls was expected to halve the p99. It does not, probably because a gateway that has finished its own pushes releases pulls
to a neighbour that has not. Holding them until the gateway's pushes are answered would leave cores idle, and end no step sooner.
