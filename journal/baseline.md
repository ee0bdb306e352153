# The baseline

Commit aef2c1d, tagged `baseline`, is the first that trains through a crash within the latency bounds. One run each on a
32-core AMD EPYC virtual machine, with half of the cores busy compiling:

| | standard.toml | range_copy.toml |
|---|---|---|
| Violations, steps completed | 0, 100% | 0, 100% |
| Update messages per worker per second | 320 | 20 |
| Push p99: quiet, during copies, whole run | 9.2, 48.8, 9.7 ms | 5.4, 32.9, 30.5 ms |
| Longest call | 123 ms | 254 ms |
| Repair | 1.15 s for 2.7 GB | 2.63 s for 4.5 GB |
| CPU per pair: servers, workers | 87, 48 us | 115, 77 us |
| Server memory over state | 1.09 | 1.12 |

## What it took

The first assembled cluster completed 60% of the steps. [event-loop.md](event-loop.md) has the two changes that fixed the
quiet load. Then the crash in range_copy.toml, with each row adding one change (single runs):

| Change | Push p99 during copies | Longest call | Repair |
|---|---|---|---|
| One thread per server | 1,595 ms | 1,644 ms | 7.8 s |
| Threads by core count (4 here) | 104 ms | 335 ms | 2.4 s |
| Maps on demand, early connections to joiners | 73 ms | 299 ms | 2.2 s |
| Liveness sockets closed first (detection 108 to 68 ms) | 33 ms | 254 ms | 2.6 s |

- One thread is 80% busy at this load. After a crash, three servers do the head and tail work of four and also copy, so
  no pacing of the copy could have helped. More threads cost CPU per pair (80 to 120 us), because each wakes for fewer
  messages; that cost shrinks as the load rises.
- A map broadcast made 2,000 clients fetch the map and connect to the promoted joiner at once. The second of the
  promotion had a p99 of 127 ms before, and 2.5 ms after.
