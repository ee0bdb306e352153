# One session per machine

## Problem

Every step reaches every range, so a server's work per step grows with the ranges, and its connections with the workers. A study of 3d58bc7
measured 3.1 ms of server CPU per step on 64 ranges, about 6 ms on 256 and 13 to 19 ms on 1,000. A probe that moved only the bytes
predicted a third of that on 256 ranges if eight ranks sent one request.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where a rank plugs in | Below `ClientCore`, as a `SessionBackend`. A rank keeps the client's step tracker, futures, timeouts and fork checks, so a caller's retry loop stays safe. | A wrapper above `Client` would have repeated all four. |
| What a rank still connects to | Nothing. Table calls and listings go through the host. | An own session for rare calls keeps all the idle connections. |
| Memory | One `memfd` per pending call, reused, and passed over a Unix socket. It has no name, so nothing leaks and no other user can open it. | `shm_open` needs cleaning up after SIGKILL, and Docker limits `/dev/shm` to 64 MiB. One sparse segment of many GiB per rank fails under `ulimit -v`. |
| Signalling | The socket. Its close is also how a death is noticed. | Futexes need a second mechanism for deaths, and save two system calls per call. |
| Pulls | They wait up to 20 ms for ranks that have not made the same pull. A rank that misses one is not awaited until its next push. The 20 ms is a guess. | Collective pulls would hang an evaluation on one rank. |
| A rank that closes | Later steps fail. | Counting it as empty would advance `last_step` past batches that it has not pushed: a close also follows an exception. |
| A push that a job skips | The rank sends an empty part, because after a restart with other ranks only some of them skip. | |
| A NaN on one rank | Only the host checks values, so the step fails on all ranks. It uses up its step number and no job step, or ranks that repeat their gradient would count differently from the one that cannot. | The rank refused it at first. Its next batch then joined the others' previous one. |
| A job's writes | No step. Rank 0 writes for all ranks, so a step would never be complete. | |

The ranks of a session have one worker hash, which the claims of initial values took for the identity of a rank. They now include `local_rank`.

The bench counts updates in optimizer state, where a summed gradient is not the sum of its parts. Its ranks therefore use distinct columns.

## Measurements

`benchmarks/many_sessions.py shared`: 256 ranks, five steps a second of 2,048 rows of 64 values, 256 ranges on eight servers, TLS.
Three alternating runs on a quiet 32-core AMD EPYC machine.

| Per step of a rank | 3d58bc7, a session per rank | ca2499d, eight ranks per session |
|---|---|---|
| Server CPU, ms | 11.7, 10.6, 10.9 | 6.0, 5.7, 6.1 |
| Worker CPU, ms | 6.2, 5.0, 5.4 | 2.0, 1.9, 2.0 |
| Push p99, ms | 175, 27, 171 | 15, 13, 14 |

The aim of a third was missed at this equal load: it is 0.54. The probe had no rows to look up, and assumed busy servers. After sharing, the servers' profile is flat:
system calls 38%, of which sends 20% and sleeps 9%; row lookups 13%; the cipher 9%. The same load leaves them mostly idle, so their batches are small.
The two commits also differ in their row store.

On 71c44c4 it is 5.8, 6.0, 6.2 ms against 11.4, 11.9, 11.4, so 0.53. Nothing was changed for it.
