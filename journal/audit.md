# Independent audit

## Problem

Checkpoints, disk durability, splits, `push_pull` and pushes of several fragments each had tests, but had rarely run
together, and those tests shared the code's assumptions. This audit's recorder, checker and first 15 scenarios were written
from the requirements and the manual, before reading any code. Nine scenarios were added later. They use only the Python
package, the command line and signals to the nodes, and are kept outside the repository.

## Method

Four worker processes record their calls: plain pushes; `push_pull`; pipelined pushes and retries after forced timeouts;
and pushes of 5.6 MB. Each step writes five tables (hot, growing, Adagrad, wide, dense) and is a function of worker and
step. Each worker owns a count and a checksum in every row, so a row shows which of its steps were applied.

| Promise | Check |
|---|---|
| Exactly once; atomic | With the workers killed under load, every row equals the sum of the steps up to each `last_step`. Every pulled row holds a prefix of each worker's steps. |
| Reads, also of `push_pull` | They hold the reader's acknowledged steps, are not torn, and never go backward, even across restarts. |
| `last_step` | It lies between the last acknowledged and the last submitted step. |
| `flush`, `sync` | Later pulls hold the flushed steps, and those acknowledged to anyone before the `sync`. |
| Bounded delay | No error and no push or pull over 2 s, outside deliberate outages; 750 ms after one or two silent failures. |
| Steps and timeouts | A repeated step applies nothing. Older steps, other data, a push without a step after a timeout, and a superseded worker's push raise. |
| Bad input, full server, dropped table | The documented error class, and no row changes. |
| Checkpoint and export | An export holds exactly a prefix of each worker's steps, with all that were acknowledged before it began. A flipped bit is refused. |
| Restore, also by `gather` and `restore` | The same state and steps on other server and range counts. Clients of the old cluster fail. |
| Clean stop | `down` under load leaves no process, and `up` has every acknowledged push, even after either was killed once. |
| Unclean stop, lost range | `status`, `verify` and pulls report a lost range. `up` refuses, and names the latest periodic checkpoint. |
| Disk durability | SIGKILL of all nodes, also after a split and during a repair, loses nothing, and workers carry on. |
| Growth, drain, rolling restart | The above hold with checkpoints running. A drained server holds nothing. A rolling restart keeps three members. |
| Isolation | They also hold while the bench drops all packets of one or two members. |
| Any two crashes | Nothing is lost if a member is paused and evicted, and the other two crash during the copy. |
| Control plane | Training continues without managers and etcd, and two crashes are repaired after they return. |
| `chainps.torch`, bfloat16, TLS, `import` | Pushes through faults sum exactly, and an imported export equals the table. |
| Credentials | A wrong secret is refused, and secrets and checkpoints are private files. |

Not covered: real power loss (SIGKILL keeps the page cache), partial partitions, full load, `atomicity = "range"` and merged
pushes. The checker reports each of the seeded bugs `lose_update`, `double_update`, `stale_pull` and `backward_pull`.

## Findings

No recorded answer was wrong. The faults were in stopping and starting, and in the copy's effect on latency. Each fix has
a regression test.

| Fault | Fix |
|---|---|
| **Data loss.** After a crash in disk mode, `up --restore` with a misspelt path marked the model as lost, and the next `down` deleted its files. | Verify the checkpoint before changing anything. |
| After `down` in disk mode, a plain `up` silently continued with memory durability. | The model's record holds its durability. |
| After a lost range, `down` failed and left the cluster running if any server or spare was alive. | It stops, and says what was lost. |
| With dead managers, no etcd quorum or a dead chain in disk mode, `down` failed after 60 s. | It restarts those nodes, and saves the model. |
| After SIGKILL of every pid in `status`, `up` said that a cluster was running: the idle owner process remained. | `up` ends an owner that has no node left. |
| On a slow link, calls took far longer than the eviction of a silent server. | The copy window, below. |

`down` still fails and keeps the cluster running if an intact model cannot be written, as on a full disk.

### The copy window

Calls of about 1 s had been seen on separate machines although eviction took 0.5 s. On loopback, six silent failures gave
521 to 630 ms. Limiting the spare's link with `tc` reproduced it: log entries wait behind the copy's 3 MiB in flight, which
is 125 ms at 200 Mbit/s. A push plus a pull then exceed the step interval of 200 ms, and pushes are timed from when they
were due, so the delay adds up until the copy ends.

The window now starts at 1/32 and doubles after each round trip that is within 10 ms of the shortest. A smaller fixed
window would slow down copies over long round trips, and one that also shrinks would let other load starve a repair;
neither was built. Workload: 40 workers, 16 ranges, 21 MB copied, TLS, the head paused.

| Spare's link | Longest call, fixed window | Growing window | Repair, fixed window | Growing window |
|---|---|---|---|---|
| 10 Gbit/s | 758 ms | 810 ms | 0.7 s | 0.8 s |
| 200 Mbit/s | 1,247 and 1,296 ms | 652 and 807 ms | 1.7 s | 2.0 and 2.1 s |
| 100 Mbit/s | 2,727 ms | 1,555 ms | 3.0 s | 3.7 s |

These are single runs on an overloaded machine. They show the cause and a gain, but not that 750 ms holds on a slow link.

### A client did not notice a restore

In a run on `a1036bf`, one worker's push was still pending 45 s after `chainps restore`, instead of failing with
`kWrongCluster`. It got no wrong answer. The likely cause, from the logs and the code: its last map listed only a server
whose address the new cluster did not reuse, and managers answered a `MapRequest` only if their version was higher, while a
restored cluster starts again at 1. `MapRequest` now carries the cluster id.

## Repeat

On `bb8fa41`, all 24 scenarios passed in 78 s on 12 cores: 59,522 calls and 119 checkpoints checked. The longest calls after
six silent failures were 473 to 566 ms, and no push or pull outside a deliberate outage took over 0.58 s. Two runs on slightly
earlier commits, on a busy machine, also passed, with up to 681 ms after a silent failure.

## With a network namespace per node

A second audit ran five recording workers and ten readers, enough for range groups, against 3 to 7 servers with two or three
threads. Random schedules drew kills, power losses, pauses, partitions, proxy restarts, orderly stops, and old or empty server and
etcd directories. No recorded answer was wrong, but the schedules and a few directed cases found these faults:

| Fault | Entry |
|---|---|
| **Data loss.** All servers were stopped together, and one directory did not return. | orderly-stop.md |
| **Old rows.** Backups were copied over all etcd directories, and stale servers started first. | etcd-rejoin.md |
| Two empty data directories let the third decide, although it may be old. | old-disks.md |
| etcd stayed down after two members returned empty or restored. | etcd-rejoin.md |

## Under random faults, with the relay cache and map confirmation

This audit is in the repository: `tests/history/random_faults.py`. Sixteen workers push rows of 1 KiB at the same instants, to four
servers and two spares with two threads each, a namespace per node and TLS. Coverage probes showed that a run reaches grouped
replies, cached and skipped relays, rebuilds, the eviction of a slow server, and a map recovery without one server.

| Promise | Check |
|---|---|
| An acknowledged push is applied once, and survives two crashes, an orderly stop and, on disks, the loss of all nodes | `exactly_once` |
| An unacknowledged push is applied wholly or not at all | `atomicity` |
| A restarted worker learns its last applied step | `last_step` (new) |
| A pull or `push_pull` reflects the worker's pushes and never goes backward; no range serves old rows | `read_your_writes`, `monotonic_reads` |
| A row is read whole, and never shows a push that is dropped later | `pulled_values` (torn rows are new) |
| `flush` and `sync` make pushes visible to other workers | `barriers` (new) |
| A checkpoint holds a prefix of each worker's pushes with all acknowledged ones, and starts again when a server fails | `checkpoints` (new) |
| No call fails, or takes over 2 s outside a deliberate outage | `bounded_delay` |
| Every range regains three identical members without an operator | `status` after each fault, and `verify` at the end |

Not covered here: the latency at full load and the overload limits, which the bench and the API tests check; old disks and
rollbacks, which the simulator does; dropped unsynced writes; `atomicity = "range"`.

### Results

Half of the runs used disk durability. Two or three ran at once on 8 cores of a 32-core machine whose load average was 33 to 140.

| Code | Runs | Faults | Calls | Checkpoints | Wrong answers | Calls over 2 s | Longest call |
|---|---|---:|---:|---:|---:|---:|---|
| 795d619 | 6 of 100 s; one ended early, unchecked | 138 | 337,524 | 10 | 0 | 148 | 4.3 s |
| With the first fix below, same seeds | 6 of 100 s | 149 | 223,337 | 12 | 0 | 9 | 2.7 s |
| 18f82de, with both fixes | 2 of 90 s | 47 | 114,830 | 3 | 0 | 0 | 1.2 s |

- **A crash directly after all managers had restarted** began each stall of over 2 s on 795d619. The new managers waited 1 s for a
  peer's proof that etcd had kept running, and only then started the recovery, which waits another 1 s if a server is missing.
  A manager that found most members down at its start now skips the first wait. Two servers that crash before the confirmation still
  block every repair until both return or an operator removes them, as configuration-store.md explains.
- **A checkpoint failed instead of starting again** when servers crashed while its manifest was written, which ended one run. The
  clean-up asked a dead server that the managers still listed as reachable. It now waits two failure timeouts first. Repeating the clean-up
  was rejected: a removal that a paused server reads late would delete the next attempt's files. A further failure at the end of that wait still ends the save with an error.
- **Nine calls of 2.0 to 2.7 s remain unexplained.** They began in three clusters within the same 14 s, at a load average of about 115,
  and each delayed a few workers during a fault. The guess, not tested: a request's timeout is 500 ms plus twice the smoothed latency,
  which saturation or an earlier outage raises. The guarantee excludes saturated CPUs.

With both fixes or the first, the crash of etcd's leader together with one or two members stalled three sampled workers for 0.4 to 0.9 s in 14 of 15
cases. The other one is among those nine.

### The tests' exclusions

Random seeds replace a rollback by the latest map whenever too few *required* servers hold a newer one. That also hid the cases in which a
reachable server or worker could reveal it. Two mutations passed all the other rollback scenarios: no collection period after a restart, and a
reported version that does not prove a rollback. `StoreRestart.AnyReachableHolderRevealsAnEpochOfOneListedServer` catches both.
