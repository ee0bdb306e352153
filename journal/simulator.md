# Deterministic simulation

## Problem

The guarantees fail, if at all, in rare interleavings of several faults. A test on real processes takes seconds and cannot
be replayed. Two of the bugs below appeared once in about 100,000 runs.

## How a read shows what was applied

Options, weighed by argument:

- **Sums of integer gradients**, as the bench uses. They show a lost or doubled push, but not which one, and not a
  reordering between replicas.
- **A model that replays the servers' logs.** It would repeat the session logic that it should check.
- **One column per push under row-wise Adagrad** (chosen). The k-th update of a row is scaled by 1/sqrt(k), so every pull
  decodes to an ordered list of pushes, with no test code in the store. A row holds 16 pushes and is then replaced, which
  also creates rows during copies.

## Making faults meet the protocol

Seeded bugs measured the fault mix. Seeds run per failure, with the first mix:

| Bug | Seeds | Mostly caught by |
|---|---:|---|
| `lose_update`, `double_update`, `copy_without_sessions` | 1 | exactly once |
| `no_duplicate_check` | 2 | exactly once |
| `pull_straight_to_tail` | 2 | freshness |
| `copy_without_fragments` | 5 | exactly once, identical replicas |
| `no_ballot_check` | 6 | exactly once |
| `partial_resolve` | 7 | atomicity |
| `recovery_drops_staged_push` | 8 | exactly once |
| `head_acknowledges_duplicate` | 10 | exactly once |
| `no_joiner_log` | 23 | a reused log index |
| `two_participants` | 31 | no convergence |
| `refusal_confirms_crash` | 100 | no convergence |
| `rebuild_keeps_stale_entry` | 210 | exactly once |
| `stale_caught_up_report` | 280 | `CHAINPS_CHECK` |
| `no_epoch_check` | over 6,000 | |

A missing epoch check is mostly harmless, because a role also ignores links that are not its own and all members' logs are
prefixes of one log. Packet loss, which reorders frames across connections, caught it once in 6,000 seeds. Adding a fault
that slows the links while it changes the epoch three times caught it twice, which was less than expected, and took
`stale_caught_up_report` to 190. A scripted scenario therefore tests the epoch check.

Rebuilds have their own compound fault, and 16% of the seeds complete one. Line coverage over 2,500 seeds was 95% of the
protocol modules. It showed that no seed replaced an anonymous worker's owner number, which now has a fault too. Most other
unreached lines handle invalid input.

## Bugs found

| Bug | Frequency | Fix |
|---|---|---|
| With `atomicity = "range"`, a wholly refused push advanced the commit though no range knew its sequence. A late commit then turned the next process's acknowledged pushes into duplicates. | 1 in 3,000 to 7,000 | Stage a placeholder under the refused sequence. |
| After a rollback of etcd, owner numbers and table ids were reissued: workers got each other's replies, and tables shared rows. | about 1 in 1,500 | See [configuration-store.md](configuration-store.md). |
| A range was declared lost, which stops every worker, while the end of a copy was in flight. It was repaired 10 ms later. | 1 in 120,000 | Wait until each joiner states that its source crashed. |
| `sync()` polled forever if a range was lost after it had answered the barrier. | 1 in 100,000 | Poll the lost range, which fails the call. |
| With every member crashed and one evicted server silent, managers neither published the loss nor answered workers. | 1 in 130,000 | Do not wait to hear an evicted server. |
| `connect` failed with `kSuperseded` if a rollback followed a power loss that had kept an owner number from the servers. | 11 in 1,000,000 | Managers read the record periodically. |
| A joiner's first disk snapshot never ended: each step counted frame headers against the bytes of newly created rows. The first guess, the copy window, was wrong. | 2 in 1,000,000 | Count only row bytes. |
| A firewall reset a head's answer to a handshake, and the client waited for the 5 s handshake timeout. It showed in `verify`, which was wrongly suspected. | 1 in 1,000,000 | Reconnect once if a request times out behind a handshake older than 500 ms. |
| After a power loss, managers issued owner numbers and tables before they had listed a restarted server. A rollback then lost a table or failed `connect`. | 3 in 1,200,000 | Answer only while a listed server is heard. |
| A rebuild reported its source crashed, so the range was declared lost. The last batch then arrived and completed it. | 2 in 1,200,000 | Make the report final, like a joiner's. |
| A small push's commit notice replaced the request that a large push needs, which delayed `sync()` by 500 ms. | 1 in 1,200,000 | Keep the request due. |
| A repair and a move, at one row per round trip and per disk sync, advanced but took over 60 s together. | 1 in 1,200,000 | A snapshot step adds twice the created bytes. This shortens the tail without bounding it. |
| Three successive copies of 11,000 rows, at one row per round trip, likewise took over 60 s. | 1 in 1,800,000 | The same doubling for copies. |
| After a refusing partition, a tail and then a head each sent a reply on a connection that the client had replaced. Two timeouts took 2.05 s. | 1 in 1,800,000 | A broken connection closes the client's others, so it resends at once. |
| A finished rebuild released its link while the range waited for a third server. The source reported the link as broken, and managers evicted healthy servers in turn, forever. | 1 in 2,000,000 | Keep the links until the next epoch. |
| A standby dropped its replica under a map that etcd then lost, and aborted when the recovered map listed it. A past joiner likewise offered its discarded log as an empty one. | 9 in 400,000 | Both fail the rebuild that needs them. |
| The recovered map restarted a finished copy, which was the only replica left. | 1 in 400,000 | It promotes caught-up joiners. The first version left the range marked lost, and failed 309 of 1,200,000 seeds. |
| A restarted server that had inherited the latest map counted as adopting none, and was never admitted. | 6 in 400,000 | An inherited map counts. |
| A restarted server became the joiner of its own dead process, so one empty disk blocked the rebuild. | 2 in 400,000 | Joiners have other disks than the participants. |
| A range was reported lost although its member's heartbeats had resumed. | 2 in 400,000 | Wait for the withdrawal of the verdict. |
| A server with an inherited map did not store new tables. | 1 in 400,000 | Store a changed registry. |
| A rollback undid a split that only workers had seen. One range took the second part of a push for a duplicate, and a divided pull left rows unwritten. | 2 in 1,200,000 | Recover the session and renumber the fragments; a pull keeps the arc of its rows. |
| A server that stopped before its first map wrote no stop marker, although it was a joiner or a member. | 3 in 1,200,000 | It writes one, which stands for an empty log and replica. |
| A manager that had just started let an operator remove all witnesses, and reissued a version that live servers held. | 2 in 1,200,000 | Hear the servers for a second first. |
| Retries at the longest backoff each polled the last replying server for a map, even if that was dead. | 72 in 1,800,000 | Poll it once per reply. |
| An initial snapshot had epoch 0, like the files of format version 1, which count as current. On an old disk it won the rebuild, and the range lost all rows. | 2 in 1,800,000 | New files start at epoch 1. |
| A rebuild was planned from a standby that the same map dropped as removed. | 3 in 1,800,000 | Drop it before planning. |
| After a pause, a manager took a dead process's queued heartbeats as proof that it had replaced its successor. | 1 in 1,800,000 | That verdict needs a current view. |
| After a rollback, one old disk and a stale member confirmed the map of a degraded range, and a push was lost. | 1 in 3,000,000 | The standbys' disks confirm it too. A joiner that the old map does not list remains undetected. |
| After an unmarked rollback, a new manager whose listed servers had all stopped forked the map before the others had connected. | 3 in 2,900,000 | It waits for one failure timeout. |
| The removal of a standby deleted a joiner log file that a rebuild was about to read. | 1 in 2,900,000 | The reader holds its files. |

## Speed

A seed took 8 to 10 ms of one core with the first fault mix, and takes about 29 ms with 51 kinds of fault. Most seeds use a failure
timeout of 200 or 300 ms and a sparse workload, with a burst of calls directly before each fault.

The profile is flat: the allocator has 16%, the event queue 10%, and no other function over 2.1%. Neither cheap option was kept.
The table has the CPU seconds of 800 seeds on 24 threads, in alternating runs on 3d0b708.

| Build | CPU seconds |
|---|---|
| `hooks` | 23.1, 23.9, 23.9 |
| Profile-guided, which needs two builds | 21.7, 22.8, 22.0 |
| The same, with `glibc.malloc.tcache_count=4000` and no trimming | 28.7, 28.8, 28.6 |

## Large sweeps

Each sweep's failures were fixed before the next. None of the first five lost, doubled or misread an update. All but the
first also check the table catalog.

| Commit | Seeds | Failures |
|---|---|---:|
| 5e165b8 | 1 to 1,000,008 | 14 |
| da3d168 | 3,000,000 to 4,199,999 | 7 |
| 6dc9a09 | 6,000,000 to 7,799,999 | 2 |
| dd88225 | 0 to 1,999,999 | 1 |
| 9d81bcd | 0 to 999,999 | 0 |

Commit bb8fa41 builds the same simulator as 9d81bcd, byte for byte. The last sweep took under two minutes on 160 cores and
reached 38 probes, the rarest in 3,758 seeds; [the simulator's page](../tests/simulation/README.md) has the main counts.

The last sweep repeats seeds of the one before, and each earlier sweep found a new kind of failure. Fresh seeds should
therefore be expected to fail about once in a few million.

With false crash verdicts, reused addresses, old and empty disks, orderly stops and rollbacks at any time among the faults:

| Commit | First seed | Seeds | Failures |
|---|---:|---:|---:|
| c0b0ebd | 4,101,000,000 | 400,000 | 21 |
| db11eaa | 4,102,000,000 | 1,200,000 | 316 |
| Shortly before ef68514 | 4,104,000,000 | 1,800,000 | 79 |
| 17089b5 | 4,106,000,000 | 2,973,000 | 4 |
| 5755b69 | 4,110,000,000 | 2,904,500 | 17 |
| 0aef667 | 4,114,000,000 | 2,889,500 | 4 |
| 43bb916 | 4,200,000,000 | 3,000,000 | 1 |
| 1d4b4fb | 4,210,000,000 | 3,000,000 | 1 |

Fifteen of the 17 followed a rollback without a mark, after which the managers restarted and the next fault struck before
they had heard a server. That is not fixed: the fault now waits until the rollback is detected.

Seed 4200725454 on 43bb916 evicted two members of a new durable range before their first map, then emptied the disk of the
third. The joiners' logs had no snapshot to start from. A sole member of such a range now waits for a joiner's promotion.

Seed 4211798314 on 1d4b4fb gave a restarted server the verdict "a new process has its data directory". The evidence was
symmetric: any other process on that disk counted, and the predecessor's heartbeats arrived 759 ms late. An earlier fix had covered
only a paused manager. The other process must now have adopted a map that lists the server, which a predecessor cannot have.
A start counter on the disk was rejected, because an old disk repeats its values.

A sweep of 94da610, which replaces several disks at once, found two cases that were fixed in the simulator, not in the product:

- **Eight ranges waited forever.** The dead process of a second empty disk had become a joiner, so one epoch had two empty disks.
  The third cannot prove that this epoch acknowledged nothing. The simulated operator now removes both, and no push may be lost.
- **Two ranges of two replicas lost pushes.** One member's disk was old, and another machine ran under the name of the other,
  crashed member. That looks like one old and one empty disk, so the faults no longer combine the two. Waiting in this case would
  also make every such range wait after a single empty disk.

Seed 4222964076 on 972100d, the only failure in 1,000,000, issued one map version twice. After a restart of etcd, the managers
continued without the map's only witness, because a new server had confirmed it. After a rollback they continued from the same map
with that witness alone. One witness must now confirm. A random version was rejected: lineages that do not overlap hide a fork.
If there are two witnesses, each recovery may still hear a different one, which is an undetectable rollback.

Two of 3,000,000 seeds failed on 885b1fd. In both the product did what the docs say, so the simulator changed:

- **4226469224.** Both participants of an epoch were dead processes, with one old and one empty disk. Nothing proves that the epoch
  acknowledged nothing, so the range waits. The simulated operator now removes them.
- **4226935806.** etcd was wiped, the managers restarted, and every server of a cluster without disks died before it handed over its
  map. The new servers formed a new cluster with a new id. That now counts as an undetectable rollback.

Two of 3,000,000 seeds failed on 18f82de:

- **4228265169 lost a range.** etcd lost the map that made a rebuild target a member. The recovered map listed it as a former member
  again, and it dropped the only replica. It now keeps that replica, unless a lost split has divided it.
- **4230531261** gave a second disk of a range an old image, which only a lost map had made tolerable. The range waits for an
  operator, although a joiner's disk has a complete copy: rebuilds read only joiners' logs. That remains, and the fault now
  also respects the restored map.

Four of 3,000,000 seeds failed on 03eaec3.

- **4234221219: replicas diverge.** After etcd is reverted to disk images, the recovery continues without one live witness. As the head of
  a lost epoch, it had given two indexes to other entries than the recovered head has, and both stay members.
- **4233237344 and 4233432953: two maps have one version.** Two such reversions recover from the same map, apparently with different witnesses.
- **4234404638: a range is reported lost** after a rollback and an orderly stop, because its former member has no snapshot. The cause is unknown.

The first three needed a recovery without one live server of a range, which [no longer happens](bugs/17-unmarked-rollback.md). The fourth
was not explained, and its schedule cannot be replayed on later commits. Later sweeps found false losses without any rollback, which
may have the same cause.

Random seeds now revert or wipe the map at any time, and exclude only the case in which no machine of the old map still has a later
one. The simulated operator removes dead witnesses unless a lost epoch has served. On e86b9e8, seeds 0 to 11,999 passed without
reaching that exclusion. Of the 30,000 from 6,000,000, two reported a range lost while returned files were being read.

## Removing rules

Six rules of 43b1c96 could be removed without failing a test. Each was removed again, alone, after it got one:

| Rule | Test that fails |
|---|---|
| A closed link forgets the successor's index | `MemberTest.AReconnectedLinkCarriesNoEntryBeforeTheSuccessorOffersItsLog` |
| A reconnected link repeats the durable index | `MemberTest.AReconnectedLinkRepeatsTheDurableIndex` |
| Acknowledgements report the successors' memory | `MemoryLimit.ConcurrentPushesStayWithinTheLimitOfAnyMember` |
| A fused reply with an old index is ignored | `SessionTest.PullsAgainUnlessAFusedReplyHasCurrentRows` |
| Only the record's ballot closes a session | `RangeStateTest.APreemptedRecovererDoesNotDeleteTheSession`, which at first missed named workers |
| A copy does not end after its source's crash verdict | None: the rule was deleted when verdicts became revocable |

## The four failures of a million seeds on 3d58bc7

Each fix was applied to that commit, where its seeds then pass.

| Seed | Cause | Fix |
|---|---|---|
| 140321874, 140441240 | A heartbeat that waited for its connection reported a worker that had reconnected meanwhile | Such a heartbeat carries no expiry report. The checker is unchanged |
| 140631603 | The simulated operator emptied two directories of a range, and omitted the `remove` that `status` asks for | It sends that command if a range with two emptied directories still waits after 5 s. Sending it for every emptied directory, the first attempt, would have hidden stalls |
| 140559047 | A server had returned without its data, and its new process had a false crash verdict. A verdict is withdrawn only by adopting a map, and a recovery sends none, so that process never counted | A connected process counts, whatever its verdict |

## A sweep with the voters

On 4c7f7e86, 5 of the 364,000 seeds from 5,300,000,000 failed. A million were planned, but a seed took about 45 ms, on cores that the tests shared.
No checker of values failed, but each seed ends at its first violation. Only the third is fixed.

| Seed | Finding |
|---|---|
| 5300065651 | Two crashes soon after a rebuild were reported as a loss, because the two before it still counted. With that check disabled, the range returns with every push. `SyncedEpoch.TwoCrashesSoonAfterARebuildAreNoLoss` reproduces it |
| 5300075438 | The same report after two crashes and a false verdict that was never withdrawn. The range likewise returns |
| 5300284228 | Three of four voters lost power, so the range waited as designed. The rebuild's source had stopped, so `status` omitted its advice, and the simulated operator did nothing. The advice now depends on the rebuild's target alone. The seed passes, and there is no other test |
| 5300319629 | A range with one replica was lost. A large push then got `RETRY` from two other ranges without end, instead of `kDataLoss`. It probably waits behind a staged push that no recovery can decide |
| 5300286758 | After a range was lost, a server that resumed from a pause reported a connected anonymous worker as expired. The worker's hello arrived 0.15 ms after the resume, and the report left 44 ms later. Probably it was built in between and then held, as the pacing of heartbeats allows |

On ab18c20b, which has that fix, one of another 355,000 seeds from 5,400,000,000 failed. Seed 5400180003 also reports a loss that the checker does not excuse, after
18 power cuts of all or several servers in 36 s. It was not diagnosed.

## A sweep with the queue bypass

Of 170,000 new seeds on 3bd79acf (20,000 from 9100000000, and 150,000 from 9200000000), three fail. None is diagnosed.

| Seed | Violation |
|---|---|
| 9200012621, 9200070737 | A server with 8 KiB of spare memory holds 58,464 and 62,416 bytes of requests, against bounds of 57,664 and 46,976. |
| 9200037873 | A range with one member and its former member as a joiner is not repaired in time. Its epoch follows a recovery of the map. |
