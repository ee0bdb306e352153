# A control plane for 1,000 servers

**Problem.** An independent, model-run scale test of 0.3.0 found that 256 servers never became healthy on 7 cores, and that after a third of 144 had paused for 1 s, only 77 served 40 s later. Its profile showed
the survey's handshakes. `benchmarks/control_plane.py` repeats those cases on real processes, and `planning_benchmark` times the decisions alone.

## Survey

Every waiting server made two handshakes a second with every other. It now surveys the servers of its chains and a sample, once, and then pings them.

| Option | Verdict |
|---|---|
| Only the two ends of one silent link survey all servers | Linear, but 2,000 handshakes on one server time out, and each timeout looks like a cut. Rejected on paper. |
| Each end counts the cuts in its sample | With 8 samples, a server of a third that is cut off misjudges its side in 26% of cases. Rejected on paper. |
| The next 8 servers by id | A ring lattice breaks into pieces on the smaller side. Rejected on paper. |
| **A hashed sample, and sides as the components of the connected pairs** | Chosen. Up to 9 servers it surveys what it did before, so the tests of partitions are unchanged. |

A cut that a survey has found stays in the survey, so a server with one bad link stays out. A large cluster admits with a sample of 3.

**Wrong guess: that this would be enough.** 144 servers under load on 6 cores still did not all serve after 10 s, as before. The profile had moved to maps: 107 in 12 s, each decoded up to seven times per
server, once per manager and link. I also first restarted a handshake after 1 s, which under overload discards the work that would end the overload.

## Deltas of maps

| Option | Verdict |
|---|---|
| A history of steps in each process | A manager that learns of two maps at once, from etcd, lacks the step between them, and would send whole maps to all servers. |
| A binary diff | The same gap, and the receiver still decodes everything. |
| **The map stores the age of each element** | Chosen. Any process makes any delta from its current map, and the delta applies to each version from its base on. It costs 3 bytes per server. |

A server applies a delta into the allocations of its previous map. A delta that does not apply, after a refused map or a rollback, resets the link or asks for the whole map; no random seed of 3,500 needed that.
A server's work per map is still linear in the servers, so a large cluster collects the changes that can wait into one map per 50 ms and 100 servers. `find_server` keeps a checked hint per thread, because a
map is a plain value that every decision edits, and an index inside it could be stale.

## Decisions

CPU time in ms of the longest decision at 1,000 servers in three zones (one run each, on an overloaded machine). The first column is from [placement-planner.md](placement-planner.md).

| Event | Before | Hints in `find_server` | Shorter searches |
|---|---|---|---|
| A crash | 14 | 2 | 2 |
| A zone crashes | 96 | 30 | 13 |
| A paused zone returns | | 111 | 15 |
| A tenth more | 90 | 28 | 10 |
| Doubling | 225 | 98 | 28 |
| All stop | | 98 | 30 |
| All restart | | 100 | 90 |

So the planner stays on the event loop: a second thread would need a rule for plans whose map is outdated. It now looks at 128 partners at most, which gave the same number of ranges. The choice of spares still
scans the spares for each vacancy, which is quadratic after a full stop.

## Heartbeats

With all of the above, 1,000 idle servers took 57% of a manager's core, and 1.4% of a core each. A third of the latter was a loop of the main thread that slept for 10 ms at a time.

- Thread 0 has the connections, and sends the latest report of every thread in one write. Each thread keeps a channel of its own on them, because threads may differ in their map, fence and even cluster.
  A report carries its age, so a stuck thread is silent 50 ms later than before, and a hung process as soon as before.
- From 250 servers on, the interval grows by 50 ms per 250 servers, unless a report has news. It tells the manager the interval, so no timeout changes. **The cost:** a hung server is evicted up to 200 ms later at 1,000.
  Trusting the neighbour's report alone would avoid that, but one cut link would then evict a live server after 100 ms.

## No fault from the response to a fault

On a host whose CPUs waited as long as they ran, a start of 512 servers took 25 s, with 181 false evictions: the adaptive timeout was still 100 ms when the first map made all servers connect, and each eviction added a map and copies.

- After 16 servers have changed state in a row, a new silence gets the whole failure timeout, until 3 s pass without one. A limit on evictions per second would instead delay the loss of a zone.
- From 32 servers on, the jitter of the worst sixteenth applies to all.
- A paused zone was evicted in seven maps, whose joiners were mostly the servers that the next one evicted. A server that is overdue anywhere is now the last substitute.

## Results on an overcommitted host

Single runs on a shared 32-core host, with TLS, default timeouts, one thread per server, and 24 workers that each step every 200 ms. In all runs but those on 7 cores, the virtual CPUs waited for the host
half as long as they ran, or longer. "Before" has the survey, the deltas and the linear detector; "after" adds the two sections above, and other changes of the same hour, among them a new row store.

| Case | Aim | Before | After |
|---|---|---|---|
| 1,000 servers are healthy | 10 s | 29.5 s, 22 false evictions | 22.9 s, 14 |
| A manager's CPU from 3 s later, with repairs still possible | 15% | 57% | 42% |
| A third of 256 pause: all serve; other evictions | 5 s; 0 | 1.0 s; 4 | 1.0 s; 0 |
| The same with 144 on 7 cores | 5 s; 0 | 3.2 s; 0 | Failed: calls of 9.7 s; 3 |
| A zone of 256 is killed: longest call | 1 s | 0.73 s | 1.16 s |
| A crash while 512 grow by a quarter: longest call; other evictions | 0.5 s | 1.7 s; 181 | 10.9 s; 6 |
| 500 idle servers double | | Settled in 24 s | Not within 25 s |

On that host `planning_benchmark` took two to three times as long as above: 69 ms for a doubling, 77 ms for a stop and 154 ms for a restart of all. The other events stayed under 50 ms.

I guessed at three causes: servers without a map still sent 20 heartbeats a second, a manager evaluates all servers every 10 ms while any registers, and a survey's ping counts as a cut after 250 ms.
Only the first showed in a profile, and the main cause was the host: on a quiet one, the same commit is "Before" in the last table.

## Where the time went

`perf` on a start of 1,000 servers that got only about 10 cores, and on 300 idle ones. Another such start had ended in 370 false evictions, 5,878 handshakes that timed out and 5,404 replaced connections.

| Process | Cost | Cause | Change |
|---|---|---|---|
| Server, start | 12% in the name cache, and two wake-ups per address | Each thread prefetched all 1,000 addresses, one per millisecond, although they were numeric. With names that is a million DNS queries a second. | Numeric addresses are skipped, and the interval grows with the servers. |
| Manager, start | 33% in opening and closing probes | A manager that was 500 ms behind closed the probes of unlisted servers, and opened them again with their next heartbeat. | They stay for 5 s. |
| Manager, start | 14% in accepting | Besides their first connections: pings were unanswered for 2 s, so servers replaced their connections. | From 250 servers on, only a second unanswered ping counts, and pings follow the heartbeats' interval. |
| Manager, idle | 30% in waking up | It polled every 250 us, as a busy server does. | It polls every 2 ms while busy, and only with 160 connections or more. |
| Decision after all restart | 110 of 159 ms | Two lookups for each pair of a writer and a server. | A comparison of the records comes first: 33 ms. |

Only the last change was timed alone.

## Timeouts under overload

The adaptive timeout ended at the failure timeout, so servers that were merely 500 ms late were evicted, and each eviction added maps, handshakes and copies. One rule now covers silence, cuts, surveys and stalls:
from 32 servers on, no timeout is below ten times the recent jitter of the median server. Jitter counts up to 250 ms, so that is at most 2.5 s. Crash verdicts need no timeout, and are unchanged.

| Option | Verdict |
|---|---|
| The jitter of the worst sixteenth | A zone that pauses briefly would delay the next real eviction for seconds. Rejected on paper. |
| Servers report how late their timers run | It ignores a late manager and a slow network, and needs a new field. Rejected on paper. |
| **The median of the gaps between heartbeats** | Chosen. A zone is a minority. **The cost:** after a delay of the whole cluster or of all managers, a power loss takes up to 2.5 s to detect, falling to 500 ms within 7 s. |

## Results on a quiet host

Three alternating runs of each commit on 32 cores, with the load described above for 10 s. "Before" is fd38a19, and "after" is c74b671.

| Case | Aim | Before | After |
|---|---|---|---|
| 1,000 servers are healthy | 10 s | 4.2, 3.1, 3.2 s | 2.8, 3.4, 3.3 s |
| Their false evictions | 0 | 74, 2, 0 | 0, 0, 0 |
| The busiest manager's CPU, 3 to 8 s later | 15% | 34.6, 25.3, 25.6% | 16.3, 15.4, 14.2% |
| All servers' CPU time until then | | 284, 192, 202 s | 144, 147, 145 s |
| A crash while 512 grow by a quarter: longest call | 500 ms | 544, 534, 373 ms | 460, 465, 519 ms |
| A zone of 256 is killed: longest call | 1 s | 486, 533, 540 ms | 440, 418, 816 ms |
| Its other evictions | 0 | 2, 0, 0 | 0, 1, 0 |

A third of 144 servers on 6 cores served 1.5 s after their pause, and no other was evicted (one run). The longest decision at 1,000 servers takes 47 ms, for a doubling (one run, on a busy host).

**What stands in the way.** An idle server takes 1% of a core, two thirds of it in the system calls and wake-ups of its pings and heartbeats, so 1,000 need 10 cores before any work. On 4 cores they still evicted 13 servers in 20 s.
An idle manager at 300 servers spends a third of its time on heartbeats, and a fifth in passes over all servers. The longest call of a growth was not profiled.
