# Failure detection

## Problem

A chain stalls until its failed member is evicted, so detection time is most of a failover. A wrong eviction is safe, but
it copies the server's whole state, and under overload that causes the next wrong eviction.

## Options

Only the chosen rules were built and measured; the others were rejected by argument.

- **One heartbeat timeout.** It would have to be about 100 ms to repair a crash within 200 ms, and calls on busy cores
  are delayed longer than that (118 ms below).
- **etcd leases.** They last whole seconds, and an election renews them all, just when a server may have died with the
  leader.
- **An elected manager.** Its election would add to the failover when a manager dies with the server. Instead all three
  propose, and the compare-and-swap picks one.
- **One rule per kind of evidence** (chosen), with a failure timeout of 500 ms:

| Evidence | Second witness | Time |
|---|---|---|
| A closed and refused port, or another server at the address | see [crash verdicts](crash-verdicts.md) | usually at once |
| No heartbeat | a chain neighbour, or another manager | 500 ms, or [less](short-absences.md); 5 s while a neighbour still hears it |
| A silent chain link | the other end, or another neighbour | 1 s |
| Smoothed ping lag above 200 ms, while most other links are fast, unless [load explains it](separate-machines.md#what-the-runs-found) | the same | from 2 s |

A manager that has just started or was paused waits one timeout. One that hears fewer than half of the servers is no
witness. A server evicted for a link or for lag still sends heartbeats, so it is quarantined, for twice as long each time.

## Cuts between servers

Chain links test only neighbours. Evicting one end of one link at a time, and readmitting it after a quarantine, made 404 maps
for one cut between 4 and 6 servers: each new chain crossed the cut again, and stalled for another second.

Longer quarantines would only space the stalls out, and permanent links between all pairs cost a quadratic number of pings.
Instead, the ends of a silent link and the servers that wait for admission exchange connection attempts with all others, while a
manager asks. The same cut now takes 4 evictions and ends at map 6 to 9; the longest call took 1.08, 1.09 and 1.11 s in three runs.
A fault that lets handshakes pass but stalls frames is invisible to the survey, so the quarantine remains.

## Results

The longest call of one worker that touches all 64 ranges, on 8 servers and 2 spares. Three runs each, four clusters at a
time, on 32 cores with a load average of about 35. Silent failures are SIGSTOP. No other server was evicted.

| Fault | Longest call (ms) |
|---|---|
| One server killed | 58, 69, 88 |
| Two adjacent servers killed | 78, 80, 107 |
| One server restarted at once | 43, 59, 81 |
| One server silent | 505, 511, 595 |
| Two adjacent servers silent | 538, 557, 574 |
| The same, and a manager killed | 541, 548, 559 |
| A server and the etcd leader killed | 544, 615, 695 |
| A server and the etcd leader silent | 511, 777, 834 |

With 256 servers and 256 ranges on that machine (one run): 266 ms after a kill and 562 ms after a silent failure.

A cluster of 9 servers, its worker and 16 busy loops, all confined to two cores, ran for 10 minutes without an eviction.
Its longest call took 118 ms. Ten minutes of the standard load, with a busy loop on each of 32 cores, also evicted
nobody, although it completed
only 59% of its steps, and its longest pull took 840 ms. A server stopped for 350 ms of every 360 ms was evicted for lag after about 6 s.
