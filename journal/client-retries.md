# When a client resends

## Problem

A request must be resent quickly after a failover, but thousands of workers that resend on a short timeout would
multiply the load of a cluster that is merely slow.

## Decision

Connections lose nothing while they last, so events trigger the resends: a new epoch, a closed connection to the head or
the tail, or a refusal. A request that stalls for 100 ms only polls for a newer map, with a 16-byte message, and asks a
manager once in eight polls, or once per connected server thread if there are more. The timeout covers what remains, such
as a tail that the worker cannot hear. It is 500 ms
plus twice the smoothed latency, doubles with each attempt, and asks for the reply through the head. A fixed timeout was
not built.

## Measurements

Single runs on a 32-core AMD EPYC virtual machine that other jobs kept busy.

| Run | Result |
|---|---|
| 8 workers, 6 servers, 16 ranges; one server killed, later two | Longest call 49 ms and 19 ms |
| The same; one server paused, later two | Longest call 470 ms and 493 ms |
| `capacity.toml` (2,000 workers) with `step_interval_ms = 10`, 30 times the steps that completed | No retry |

## The cost of recognizing a caller's retry

To tell a repeated step from other data under the same step, the client hashes each push. For 2,048 rows of 64 floats
that takes 109 us, beside 115 us to build the fragments and 38 us to plan a pull. In a profile of 250 workers the hash was
0.7% of worker CPU, and the kernel 75%. Keeping the last push instead would hold 0.5 MB per worker.
