# How an etcd member restarts

## Problem

Raft assumes that a member remembers its votes and its log. One that returns with an empty or an old directory under its
old id can elect a leader that lacks committed records. The first launcher gave all three members the same static
`--initial-cluster` at every start, so it trusted any directory, and two empty members could have created a second etcd
cluster with the same ids.

## Options

These were weighed by argument; only the last was built.

- **Detect a rollback** by a counter beside the data, or by the log index. A restored disk image rolls the counter back
  too, and a short log is also what an ordinary crash leaves. A forgotten vote leaves no trace at all.
- **Never reuse a directory.** Safe, but a power loss of all three would lose etcd.
- **Reuse it only without a quorum** (chosen). If the other two answer a linearizable read, the member removes its old id,
  discards its data and joins as a learner. The store holds kilobytes, so this is cheap: 0.15 and 0.18 s from joining to
  voting in a new local cluster. Meanwhile there are two voters, which tolerate no failure, as with one of three down.

A new cluster uses the same path. Member 0 starts alone, but only after an authenticated connection to each member's peer
port has shown that it waits without data. The others then join as learners.

etcd's `--strict-reconfig-check` is off, because it refuses an addition until all members have been connected for 5 s.

## Result

On three separate machines under load, a manager restarted with an empty directory voted after 0.4 s (measured once).

After 7,200 writes, when the learner needs a snapshot, it still voted after 0.2 s, but served its own clients only after
5.9 s (four restarts). That matches the timeout with which etcd repeats a new member's announcement. Managers use the
other members meanwhile.

## Without a quorum

At first, a member that saw no quorum for 3 s resumed from its data, provided that another member's machine was reachable.
That forked a cluster: member 1 returned with an old directory beside member 2, which a partition had left behind. The two
elected a leader, whose managers rebuilt a range from a stale replica, and a worker read step 10 after step 20.

A committed write may be on only two disks. If one of them is old, only hearing all three finds it. Options:

- **Start all three once each has answered.** Not enough: the old and the lagging member can still elect each other.
- **`--force-new-cluster` on the most advanced.** It needs every other member stopped, also one that has run throughout.
  It also discards the entries after the stored commit index, which its database may have applied, so later members would
  diverge.
- **Start a bare majority that includes the most advanced waiting member** (chosen). A leader then needs both votes, so
  Raft itself picks the most advanced log. The position of a running member, which etcd does not report, is not needed.
  The third member rejoins as usual.

etcd serves no client before it has a quorum, so a waiting member reads its position from the write-ahead log, and a
running one is recognized by `/members` on its peer port. No timeout decides anything now.

The price: with one machine gone for good, a restart of another ends the quorum until an operator runs `recover-etcd`.
That case cannot be told from the fork above. The command copies the keys into a new etcd cluster, whose new id makes the
managers confirm the map with the servers (configuration-store.md). If all members answer but most directories are empty
or copies, waiting can find nothing more, and the most advanced member does the same by itself. A copy is recognized by the
inode number and creation time of its log directory. That alone missed a backup copied over the existing directories, after which
two stale servers served step 10 of 20, so the files' times are compared too. A block-level image preserves all of these.

## With a quorum, but not every link

A member that restarted while it reached only one peer removed itself, deleted its data, and then waited for the other
peer forever. When that peer failed, no quorum was left. A write that the others commit without the member covers all that
it may have forgotten, so it now keeps its data and id after such a write. If the data is old after all, etcd exits on the
leader's first heartbeat, and the next start replaces the member.

## A first address that drops packets

Go tries a name's addresses of one family in turn, with at least 2 s for each, and etcd's dial timeout is 1 s plus the election
timeout. It therefore never reached a second address: the learners never voted, and etcd ran on one member.

A longer election timeout would slow every failover. Numeric peer URLs fail the certificate's name check, and are stored in the
membership. etcd honours `HTTPS_PROXY`, so each member gets a CONNECT proxy on loopback that dials as chainps does.

With the proxy, the leader panicked ("failed to update; member unknown") when all names had the same first address. A joining etcd
finds its member id by comparing URLs after resolving them, and took another member's. Each peer URL now has a distinct user name.

## Two empty or restored directories

Random faults on real processes found two ways in which these left etcd down until an operator acted.

- The third member had kept running, so its position was unknown and the others waited for its restart. Resuming the two beside it
  would keep the cluster id, and so hide a lost write from the managers. Its manager now restarts it.
- The only directory with data was the copy of a member that had just joined, on which `--force-new-cluster` panics ("removed all
  voters"). After three failures the data is set aside, and the managers refill a new etcd from the servers.
