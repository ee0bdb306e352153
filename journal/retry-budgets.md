# Thousands of stalled workers

## Problem

On 3d58bc7, a crash near saturation with 16,000 workers on four servers stopped almost all steps. On six overloaded cores, 2,500 steps a second fell to between 0 and 320 after the crash,
a healthy server was evicted, and 12,369 calls were never answered.

## Profile

The top functions during the collapse were those of waiting: `list_peer_connections` and `poll_map`, `Router::handle_timer`, `send_commits` and `close_stalled_connections`. A stalled worker
polled for a map every 50 ms, which for 16,000 is 320,000 messages a second, against about 100,000 for their steps. Every eighth poll went to a manager, often over a new TLS connection.

## Attempts

1. **Intervals that grow with the number of clients.** Replies already carry that number. Above 2,000, polls, scans, probes, retries, timeouts and reconnections stretch in proportion, up to eightfold.
   A token bucket per client was not built: a worker with one step a second never empties it, and the excess is in their number.
   At 45% load (12,000 workers, six cores) this alone made the longest call worse, 587 ms against 287 ms in one run each, because a refused request waits longer. At twice the machine's capacity the cluster still collapsed.
2. The logs of that collapse showed two more amplifiers. A probe that an overloaded server answered after 2 s made the worker replace its connection, so the handshakes kept the server overloaded; that
   deadline now grows too. And a server wrote a new map's notice to all clients in one iteration, and ran 273 ms late; it now writes to 256 per flush.
3. An acceptor handled handshakes in order of arrival, so a new link could wait behind thousands of TLS handshakes. It now reads each hello at once, and runs four steps of workers' handshakes per iteration.

The gains of 2 and 3 were not measured separately, and the overloaded case was not repeated with 2.

## Result

`benchmarks/many_sessions.py saturation` on ca2499d: 16,000 sessions, four servers and a spare, TLS, a quiet 32-core AMD EPYC machine. No run had a false eviction or a violation.

| CPU load before the crash | Steps per second | Longest call, ms |
|---|---|---|
| 37% | 32,000 | 245 |
| 70% | 69,600 | 738 |
| 76% | 78,800 | 680 |
| 80% | 83,300 | 877, 756 |

3d58bc7 cannot run this with default threads: it [lacks descriptors](one-connection-per-server.md).

## 256 servers and 10,000 sessions

One attempt on 7eac73c ended while the sessions connected, before any step, on a machine whose host withheld CPU time. After 90 s, 1.06 of the 2.57 million connections were open, in 28 GB of memory.
The bench connects 2,000 sessions at a time, so at that rate each takes about 43 s, close to the client's timeout of 60 s. That is the likely cause, but the error line was not kept.
The bench's workers now allow ten minutes. The run was not repeated.
