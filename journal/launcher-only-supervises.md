# The launcher only supervises

## Problem

`down` took a *final* checkpoint, for which the servers excluded workers, deleted the cluster, and noted the checkpoint in `model.json`. The next `up`
created another cluster at new ports. When that was impossible, as after a scheduler's signals, `up` resumed from the servers' files instead, behind a
*recovery backup* of those files and of etcd that it rolled back after a failure. To choose between the two it counted stop markers, parsed the servers'
maps and tracked the directories of servers that it had not started. Each wrong inference got another exception: src/launcher grew from 997 to 2,931
lines, its manual to 13 caveats, and six known issues remained. Local clusters, on which nearly all tests run, did not take the path of real deployments.

## Decision

A data directory has one cluster at stable addresses. `down` takes an ordinary checkpoint and runs `stop`. `up` starts the processes, and the managers
recover, or report the loss. The managers now keep a model that returns from files on disk until a checkpoint has it, so no backup is needed. The record
stores options and addresses; commands are derived from them, so a directory can be moved.

| Empty model, 3 servers, 12 ranges, one run each on a busy machine | Before | After |
|---|---|---|
| `down` | 0.12 to 0.14 s | 0.39 to 0.44 s |
| `up` after `down` | 2.5 s | 2.0 to 2.2 s |
| `up` with another size and durability | 1.4 to 2.4 s | 5.0 to 5.8 s |

A stopped cluster takes four copies of the model instead of one, and `down` needs that space in the data directory even with `--output`.

## Options that were considered

- **Another `--servers` as a resize.** It needs two memory limits at once, drains, and removals, and `--ranges` or `--durability` would still need a
  restore. One rule for all of them is less code, and gives the layout of a new cluster, as before.
- **Restoring the checkpoint of `down` for another layout.** It lacks the pushes that running workers made before the stop.
- **Starting the old layout, and then checkpoint and restore.** With stable addresses, a waiting worker gets an acknowledgement between the two, and loses
  it. Keeping the final-checkpoint mode for this alone was rejected. The old layout runs with a temporary secret, which needs no code in any node. Servers
  from `chainps server` cannot join it, so they must be drained first.
- **Refusing to start if a port is taken.** A copy of a directory could never run beside its original. Wiping etcd would lose the catalog. Instead the
  data of two members is set aside, and etcd's existing rule for two empty directories copies the records to a new etcd cluster.
- **A gate that keeps workers out until `up` has recorded its start.** It only served to call a killed first start "empty" instead of "lost". The record
  now says "starting" before any server runs, and such a kill is a crash like any other.
- **Only the managers decide whether a stop succeeded.** A scheduler signals them too, and they exit first. The launcher then uses what a supervisor
  knows: the exit codes of its servers, and the guarantee that a range tolerates two crashes.
- **`down --discard` by deleting everything.** Servers from `chainps server` that survive would refill the empty etcd with the old model. The next `up`
  therefore restores an empty model, whose generation replaces theirs.

## Wrong guesses

- That `down` never needs to restart a server. After a restart of etcd the managers wait for every server, and with disk durability three crashed
  servers of four still have the model. `down` reported a possible loss in both cases. It now restarts them if the cluster is blocked.
- That `stop` could be used as it was. It waited for its whole timeout, and failed, if a server had crashed just before and was still in the map.

## Migration

`model.json` with "saved" becomes a pending restore. A lost model stays an error that names its checkpoint. A leftover recovery backup is rolled back
once; the files that it replaces are set aside, because modification times, by which the old code told them apart, do not survive a copy.
