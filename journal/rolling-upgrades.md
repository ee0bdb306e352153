# Rolling upgrades

## Problem

The handshake required equal protocol versions, messages were positional, and a new build stored its own format at once. So every upgrade stopped the
run, workers included, and could not be undone.

## The encoding

The source encodes values in about 160 places. Many frames are encoded once for several connections, queued before the handshake has ended, or relayed and stored as they arrived.

| Option | Verdict |
|---|---|
| Encode each frame in its connection's version | Rejected: each of those places needs the version, which a queued or relayed frame does not have yet |
| Tag every field, as protobuf does | Rejected: it changes every stored layout, and costs each heartbeat and map bytes and time |
| Send the active version to all peers | Rejected: a finalization would cut off the old workers |
| Append each later version's fields behind the whole value | Chosen. A reader skips what it does not know, and no caller changes. A type without later fields has the same bytes as before |

The connection's version therefore decides only which frame types and operations the peer knows, and tells `chainps upgrade` whether old workers remain.

## What is stored

| Option | Verdict |
|---|---|
| Give every writer the active version, and drop later fields | Rejected: servers learn of a finalization at different times, so one could silently drop a field that it has already received |
| Write an extension only if one of its fields is in use, and refuse an unknown one in a stored value | Chosen. The bytes depend only on the value. A forgotten check of the active version makes the old release refuse a file, but loses nothing |

So a later field must stay out of stored values until the finalization. The managers enforce that for the map, and thereby for the servers' copies of it. A field of
a table or a range needs a check of `active_version` where it enters the cluster; no such field exists yet. Fixed-layout frames, such as requests and row chunks, can only gain
flags and operations, under the same check.

## Finalization

It is a command, because only the operator knows that no rollback will be needed. The manager that takes it checks the servers in the same map that it changes. Managers
are not in the map, so the command asks each one, and fails if one is silent. A restore keeps the active version, so it can be part of a rollback.

An old manager cannot read a finalized map, but its etcd member still votes. Its `/ready` would have succeeded, and a scheduler's rollback would have replaced all three
managers with ones that repair nothing. `/ready` now waits until the manager has read the map.

## Test

The `hooks` build has protocol version 5, and `ServerInfo::added_field`, which travels in heartbeats, maps, etcd and the servers' files. That needs no third compilation, and the
sanitizer builds, which inherit it, run their tests with a client of version 4. Both builds come from one commit, so the test shows that the mechanism works, and not that a
later release follows its rules. Without the call that clears the map's later fields, the test failed, as it should.
