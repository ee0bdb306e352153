# A recovery of the map that does without one server

**Not merged.** [patches/voters.patch](patches/voters.patch) has the change, and the last section what it still needs.

## The problem

After most etcd members have restarted, the managers cannot tell their disks from old images, so every server of every range had to confirm
the map (configuration-store.md). A power loss of two managers and one server therefore stopped training until an operator ran
`remove --accept-data-loss`, although nothing was lost. So did a server failure during an election that the managers took for a restart.

The one silent server was the obstacle: under lost maps it might have continued a range alone, or with servers that the old map does not list.

## Options

| Option | Result |
|---|---|
| Trust etcd after a restart | Images of its disks then fork the cluster (`AnEvictedServerServesNothingAfterTheManagersReturnToOldImages`). |
| A range falls to one member only after a quarter of the servers have adopted the eviction of the others | An earlier prototype. It permits several silent servers, but adds an etcd write to each double failover, and 3 of 16,000 seeds stalled, one of them unexplained. |
| Admit a new server only after a quorum knows it | Not built. It delays every repair that needs a restarted server, and still needs a rule for a member that serves alone. |
| **Each epoch with new participants has two voters** (chosen) | No failover waits: one survivor and a spare are two voters. The voters follow the available servers in the background, at one more map per change. Only one server may be silent. |

The rules are in the patch's `membership/voters.h`. They cannot be free: if a recovery may omit any one server, then no server may continue by itself. So
when all but one of four or more servers fail at once, the survivor waits until another is restarted on its directory or removed. With the default
ranges some range has then lost all its members anyway. Three servers must survive two crashes, so they have no voters and keep the old rule.

## The model

Random seeds do not find the fork: it needs a cut, new servers and a rollback in the right order. `tests/model/check.sh` checks the rules with spin, for
five servers, from every map that a recovery accepts, with managers that choose any participants and voters.

| Variant | Result |
|---|---|
| All rules | No error in 505,541 states, 12 s for all variants |
| No rule for epochs; no rule for the change of voters | A lost epoch serves |
| During a change, an epoch needs only the old voters | It serves if a pending swap ends the change after the rollback |
| The recovery ignores the next voters | They serve after a change that nobody else adopted |
| Two silent servers | They serve together |

The model has one range, and leaves out the fence, rebuilds and data. A first version also modelled the history before the image, and did not finish
in 280 s with four servers. Starting from any map, and fixing the silent server by symmetry, made it small.

## Wrong guesses

- The records of dead voters were pruned like any other. After two power losses in a row no voter could be shown to have ended, and the cluster
  stalled. A voter's record now stays, and its successor is recognized by the directory's id, because start markers are pruned too.
- The omitted server seemed safe to readmit, since its lost maps served nothing. But a lost rebuild may have applied unacknowledged entries to its replica.
  If it has followed a lost map, it refuses the recovered one. That needs a real rollback, never a mere restart.

## After a complete stop

A scheduler that requeues a job creates a new etcd, and the servers refill it from their stop files. That recovery waited for every server that
might have data, including one that had lost power long before and had been replaced. Such a server reveals an old directory only if every server of
every range has an old one, which is a return to a backup. If all of those have stop markers, the others are no witnesses. With disk durability a stop
leaves no marker, so the old rule remains there.

## The voters in the map

A first version kept two sorted lists of ids, which every delta would have repeated: 16 KB for each of 1,000 servers. Two flags in a server's record cost a delta nothing unless they change.
A later process proves the end of a voter only once it has adopted a map that lists the voter, because delayed heartbeats make an earlier process on the directory look alive too.

## The state of the patch

It applies to today's code, but was last built before merges of ranges and rolling upgrades were added. All results are from those earlier builds.

| Check | Result |
|---|---|
| 116,000 seeds, on three bases | No loss or wrong value, and three stalls: see below. The false loss of seed 15450 on a much earlier base did not recur, and was never diagnosed. |
| The simulator's scenarios, with four new ones | All pass. `CatchUp.APausedMemberReturnsWithoutACopy` needed twice the rows: its replay log outgrew them on 4 of 60 seeds, and on 1 of 60 without the patch. |
| The three cluster tests that the patch adds or unmarks | 20 of 20 runs each, with five servers so that a false eviction leaves four voters. |
| About 400 other cluster tests | One failed by a race in the test, and one failure was not identified. |
| `benchmarks/random_incidents.py`, 247 incidents with memory and disk durability | 245 needed no operator. In the other two, a node ended outside the incident, in the same second in two clusters, without a log line. A reused pid in the harness is suspected. |

After a power loss of most managers and a server, the longest step took about 3 s, and up to 23 s on the overloaded machine.

Neither kind of stall involves the voters, as far as the traces show. Neither was reproduced without the patch, or fixed.

- **Two seeds:** a worker pipelines large pushes beyond the limit of `DiskAdmission`. After each recovery its oldest push goes through a gateway, and younger ones reach the heads first and take the turn.
  A head then has the same worker aborted, which resends in the same order, without end.
- **One seed:** with one replica, and so no voters, three of five servers lose power. They have no chain neighbour, and no map ever evicts them. The managers hear fewer than half, so they are no witnesses
  and probably therefore recover no dead worker, and `sync` never ends.

Before a merge:

- Fix those stalls, and run a clean sweep of 50,000 seeds and all cluster tests on today's code.
- Run a Slurm requeue after a repaired failure, and add a test for a recovery that omits a drained server.
- `LosesNothingIfAnOperatorRemovesAMemberThatIsGone` now uses three servers, since four need no operator. Have that and the changed tests above checked.
- Remove the two known issues from the README, and state in guarantees.md that a last survivor waits.
