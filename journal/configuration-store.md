# What the managers keep in etcd

## Problem

An operator may restore etcd from a snapshot, or lose it, while the servers keep running. Managers that trusted it would
then reissue epochs and owner numbers. They would also give an existing table name a new id, and its workers would
silently read initial values.

## Options

These were weighed by argument; only the chosen ones were built.

- **Compare revisions or values.** A rolled-back etcd reissues revisions, so a revision can match a different record. The
  swap compares values, which doubles the request (18 kB instead of 9 kB for 64 servers).
- **Tables in the map.** Servers would back them up for free, but thousands of definitions would travel to every worker
  in every failover.
- **One catalog record.** Creating n tables writes O(n²) bytes, and etcd's 1.5 MiB request limit caps n.
- **An append-only log in pages of 64 changes** (chosen). A creation is one read and one swap of a bounded record.
  Servers keep a copy of the log and of the highest owner number, and state its
  version in their heartbeats. A new manager answers no client until it has fetched whatever is newer, and proposes no map
  while a server reports a newer one.
- **A watch on the map.** Not needed: the proposer sends a new map to the servers, whose heartbeats announce it to the
  other managers, and a failed swap returns the current record.

## Result

With all three managers and all three etcd members killed and the etcd directories deleted, the restarted managers
continued from the servers' map, repaired a later crash, and a new worker found its table and values.

## Sequential ids failed

At first, owner numbers were consecutive and a table's id was its position in the log. In 3 of 20,000 simulator seeds a
manager that had not yet heard of the lost records issued them again: two workers received each other's replies, or two
tables shared rows. No check can detect every rollback, so reissuing is now harmless instead. Each batch of owner numbers
starts after a random gap, and a table's id is a hash of its definition. A manager also acts only while it hears a server
that its map lists. The gap alone made a restarted worker lose to its predecessor's number in 11 of 24,694 seeds, so a
manager now sends each new highest number to the servers before it answers the client.

## A rollback forked the map

Maps have no such remedy. Let A and B evict C and continue, then cut them off and roll etcd back. C and a restarted manager
have exactly the state and the messages of a run in which A and B crashed before the eviction, and there C must take over.
The first version documented that as an assumption. With an empty etcd, two stale servers that booted first then served
step 10 of 20, and the current server deleted its files.

The runs differ only in etcd, so etcd must reveal the rollback, and the managers may be strict only then:

| Rollback | Revealed by |
|---|---|
| A wipe | A server that has a map |
| `recover-etcd`, or copies of most members' directories | A new etcd cluster id (etcd-rejoin.md) |
| `etcdctl snapshot restore`, which may keep the cluster id | A drop of etcd's Raft index minus its revision |
| Any | A manager, server or worker that knows a newer version |

How many servers must then confirm the map?

- **A majority.** Wrong: with five servers, three can fail one after another while the other two continue.
- **All but one of each range.** Wrong: one member continues with two joiners that the old map does not list.
- **A majority for every map, rollback or not.** Three servers would no longer survive two crashes.
- **Every available server and participant** (chosen). A server that dies during the loss of etcd therefore needs an
  operator's `remove`.

Hearing them is not enough, because a lost map may still be in flight from a paused manager. So they first promise to refuse
it, on disk if they have one. Servers and workers that are no witnesses may hold a lost map too. Version and epochs jump by
10^9, which lets those adopt the recovered map by the ordinary rules. A generation number beside each version would have
changed every comparison and the request header.

## A rollback lost tables

There were two causes, each reproduced by a scenario.

- Managers read the owner record and the catalog only for a client. If a power loss kept a new record from the servers' disks,
  etcd held the only copy indefinitely. Every manager now reads both at start and once a second.
- A manager that had not heard of a lost table appended the next one at the same position. Copies were compared by length, so
  they never converged. The changes are now a set, keyed by table id and compared by a digest that ignores their order. A copy
  that is no prefix of another receives all of it.

Rejected: answering a creation only once a server has stored it adds a heartbeat interval to each table. Letting a worker retry
above the owner number that superseded it would also let a delayed predecessor displace its successor.

A lower owner number cannot corrupt data, because ballots fence the sessions: it only fails `connect`. An equal number would mix
two workers' replies, which the random gap makes about as likely as 2^-28 per pair, and only after an undetected rollback.

## A rollback together with a power loss

With disk durability the servers' memory can be lost too, and managers then recovered stale replicas from an old map.

- **Refuse service if a file name has a newer map version.** A member keeps its file across epochs, so the names miss most maps.
- **Store each map before adopting it.** Neighbours would have to buffer the new epoch's messages meanwhile.
- **Adopt at once, store concurrently, and acknowledge nothing in the epoch until then** (chosen). A restarted server starts
  with the stored map and registry, so the existing exchange restores etcd. The write's cost per failover was not measured.

The restore of a checkpoint must not revive the stored cluster. It leaves a map record of version 0 with a higher
[restore generation](bugs/16-servers-overwrite-their-map.md), whereas a wiped etcd has none.

## Disk images

Block-level images of etcd's disks keep the cluster id and the files' identities, so nothing in the table above reveals them. The
managers then trusted the map as soon as they heard one listed process, or more than half of the ring's disks. Three stale
disks of five served old rows.

Every image needs a restart of a majority of etcd, so such a restart now starts the same recovery. That replaced the rule on
half of the disks, with its own status text and its own form of `remove`.

| How to notice the restart | Verdict |
|---|---|
| No manager has kept running | Misses two reverted managers beside a third that a partition left behind, and an etcd of the user's own |
| The member that resumes without a quorum marks the map | It cannot write before there is a quorum, and a running manager may be faster |
| Any new Raft term | A rack that holds etcd's leader and two servers would need an operator |
| A gap in a manager's reads | Safety would depend on a clock |
| A new term, unless some manager's connections to a majority have stayed open (chosen) | A false alarm costs one recovery. A manager without such connections waits 1 s for one that has them. |

The fence is stored even if every server confirms, because a paused manager may still hold a lost map. It is stored at once, and not
before the next decision, because that is usually a failover, in which servers are missing.

**Why no server of a range may be missing.** At first one could be, because an epoch has two participants. But its partners may be
servers that the old map does not list, and two recoveries could each miss another one and issue the same version. The first lost
epoch of a range includes one of its old participants, so hearing all of those in their own processes is a proof, and spares are then
not needed. The price: a power loss after which one machine stays down needs an operator.

Several may be missing if all have returned under their names without data, because waiting would reveal nothing. The first version
also took a server's *earlier* process for its return, and forked the map in one of about a million seeds.

A server that is left out gives no promise, and may have followed a lost map. It then
[refuses the recovered one](bugs/18-19-abandoned-history.md).

**An old data directory** lets a witness confirm although it took part in a lost epoch. Its partner in that epoch then decides. After
a proven rollback, evicted, crashed and stopped servers therefore become witnesses whenever a directory confirms. A partner that
the old map does not list cannot be waited for, so such a recovery first lets servers connect for 1 s. A rebuild from two disks
gives the third the same time.

## What no algorithm can detect

Take a run R in which newer state exists, and every process or disk that holds it is then either rolled back or unreachable. Let
R' be the run in which the power failed at the time of the images, and the unreachable machines never return. Every reachable
process has the same state and receives the same messages in both. So a cluster that recovers by itself in R' serves old rows in R,
and the only choice is for which sets of missing machines R' is automatic:

- Machines that return empty. R then needs that every listed server that adopted a later map is among them.
- None of the map, after a proven rollback. R then needs old directories on every listed server that adopted a later map.

Workers that survive narrow both further, because they report their map's version.

### A pending swap

Let manager M be cut off with server C, and propose a successor of map v that evicts A and B. The other two managers evict C instead,
and A and B continue. Those managers then return to images from the time of v. If M's swap is still pending, it succeeds, and the
recovery that follows waits only for the servers of M's map. If A, B and every worker with a newer map are unreachable, C serves old rows.

No check in the manager closes this. Reading etcd's term before each swap would add a round trip to every failover, and the swap can
also wait in the Raft log of M's member, which then has the longest log and commits it. The reachable processes see the same as if the two
managers had lost power at the time of their images, and A and B had died. The managers therefore
[wait for A and B too](bugs/pending-swap-serves-old-rows.md), unless C has adopted their eviction.
