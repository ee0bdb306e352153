# A recovery of the map that does without one server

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

The rules are in `membership/decision/voters.h`. They cannot be free: if a recovery may omit any one server, then no server may continue by itself. So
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

## Merges and upgrades

A merge or a split keeps the participants, so it needs no voters: such an epoch serves only once all of them have adopted it, and a recovery hears a member of each range.
The maps of earlier releases have no voters, so their recovery waits for every server as before. The managers add the voters in the next two maps.

## Checks

| Check | Result |
|---|---|
| 116,000 seeds on three earlier bases | No loss or wrong value, and three stalls of the first two kinds below |
| 20,000 seeds from 5,100,000,000, before the fixes below | One stall of the third kind, and one error of a checker |
| 50,000 seeds from 5,200,000,000, after them | No failure. The voters changed in 44,176. In 136 all but one were dead, and the simulated operator restarted or removed one |
| 13 power losses of two or three managers and a server, by an independent tester | None needed an operator; without the voters, 5 of 5 did |
| 19 rollbacks of all etcd disks behind partitions, by the same tester | No stale read or loss |

None of the three stalls involves the voters. Each has a scenario that fails without its fix.

- **A worker's later large push took the turn of its earlier one.** [merges.md](merges.md) has the cause. The scenario delays the links between servers, so that a direct push overtakes a grouped one.
- **Most servers lost power while they held no replica.** No neighbour witnessed their silence. The managers heard fewer than half of the servers, so they evicted nobody, recovered no dead
  worker, and `sync` never ended. It was found with one replica, but five spares beside four servers suffice with three. A manager that hears all members of all ranges now counts as a witness.
- **Seed 5100005549: `sync` waited for a fragment without rows.** A worker adopted a split before the head, which staged its large push for one part in the whole range. The split left that
  fragment in the other parts too, and the worker committed only to its own. Dropping it at the split would let replicas that split at different indexes apply different fragments per entry.
  The barrier now ignores fragments outside its arc.

In seed 5100002515 a power loss of all servers had lost a range with memory durability, as it may. An operator then removed the joiner whose log had been only in memory, so the map
no longer listed it, and the checker took the same loss for a false one. The checker was corrected.

The new maps changed every seed's schedule, and 20,000 seeds no longer caught the seeded bug `merge_forgets_commits`. A unit test now does.
`CatchUp.APausedMemberReturnsWithoutACopy` needed twice the rows: its replay log outgrew them on 4 of 60 seeds, and on 1 of 60 without the voters.

## Random incidents

Three runs of `benchmarks/random_incidents.py` shared a machine with the whole test suite, at a load of 50 to 120. None of the 500 incidents needed an operator, and
every pull had the expected values. The clusters had disk durability in 166 of them. A Slurm job also resumed after a repaired node failure and a requeue, in one run.

| Incident | Count | Longest step, median | Maximum |
|---|---:|---:|---:|
| A zone loses power, with its manager | 103 | 0.39 s | 1.12 s |
| A manager and a server lose power after a pause | 95 | 0.31 s | 1.14 s |
| Two or three managers and a server lose power | 88 | 2.65 s | 4.09 s |
| SIGTERM to two to six servers | 98 | 0.57 s | 3.04 s |
| A partition of up to 4 s | 116 | 0.71 s | 4.20 s |
