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
every range has an old one, which is a return to a backup. If all of those have stop markers, the patch makes the others no witnesses. With disk durability a stop
leaves no marker, so the old rule remains there.

## The state of the patch

| Check | Result |
|---|---|
| The simulator's scenarios, with five new ones | All pass but `UnsavedModel.OnlyACheckpointThatBeganAfterTheRestartEndsTheSyncedEpochs`, seed 10. Its single checkpoint attempt is aborted, four seconds after the last map. A retryable failure is likely, but was not confirmed. |
| 6,000 seeds, before the fix for pruned voters | 2 stalls. They look like the wait of a last survivor, for which the simulator's operator now restarts or removes a voter. |
| 20,000 seeds, ended by a timeout after seed 15,450 | No stall. Seed 15450 reports a false loss: two members of a synced epoch crash while two joiners have hung disks. It is not known whether the voters cause that. |
| Real processes | Not run. The patch adds `test_server_is_replaced_after_a_power_loss_together_with_two_managers`, and unmarks the election test. |

Before a merge:

- Diagnose those two failures, and finish the sweep. Run the seeded bugs, the unit tests and the cluster tests, of which some may count map versions.
- Run a Slurm requeue after a repaired failure, and add a test for a recovery that omits a drained server.
- `LosesNothingIfAnOperatorRemovesAMemberThatIsGone` now uses three servers, since four need no operator. Have that replacement checked.
- `faults/rollback_limit.cc` still assumes that a recovery hears every listed server after a complete stop.
- State both rules in operations.md, architecture.md and guarantees.md.
