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

On three separate machines under load, etcd was available 4.2 s after the managers restarted from a simultaneous power
loss. A manager restarted with an empty directory voted after 0.4 s. Each was measured once.

After 7,200 writes, when the learner needs a snapshot, it still voted after 0.2 s, but served its own clients only after
5.9 s (four restarts). That matches the timeout with which etcd repeats a new member's announcement. Managers use the
other members meanwhile.

## An isolated start

At first, 3 s without an answer counted as "no quorum". A machine that was restored from an image, and whose network came up
late, then resumed its old directory beside two healthy members. A member now first waits until another member's machine
accepts or refuses a TCP connection. That costs no availability, since a quorum needs such a machine. Requiring an answer
from etcd itself would deadlock after a power loss, when all three wait. A firewall that refuses connections, or two paused
members, still look like a lost quorum.

## What remains

A directory that is rolled back while no quorum exists is trusted after 3 s, since no member can tell. etcd may then
forget its latest records, which the managers restore from the servers' memory or disks (configuration-store.md). Two empty
members wait for the operator.
