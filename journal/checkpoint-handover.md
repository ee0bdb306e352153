# Keeping checkpoints through drains

## Problem

With `"local"` storage, a checkpoint's files are on the disks of the servers that wrote them. Scaling a StatefulSet from 9 servers to 6 removed all
three copies of a range, and `gather` failed. Only the `drain` command guarded against that, only for the latest periodic checkpoint, only with etcd
credentials, and only if it was not interrupted. It had collected four fixes (bug-drain-*.md), and still wrote to a wrong directory.

## Options

| Option | Cost per drain | Verdict |
|---|---|---|
| The managers take a new checkpoint if a drained server has any copy | The whole model three times, for each server of a rolling restart | Rejected |
| The same, only for a last copy, judged from the holders in the catalog | The whole model, for about every third server | Rejected. It trusts copies that may be damaged or deleted, and must guess whether a restarted process has its predecessor's files |
| Each draining server pushes its own files away | Its own files | Not built. It needs no release record, but a heartbeat field and an asynchronous state machine that also fetches the catalog |
| The managers have the remaining servers verify or download each file of a draining server | Reading one copy of its files, spread over its neighbours | Chosen |

The design began with the second option. Two things ruled out any new checkpoint. Every move aborts a checkpoint, so it can begin only after the last
drain of a scale-down, when the grace period is spent; a copy runs beside the moves. And a new checkpoint does not replace a manual one that was
taken before bad data. Copying protects every listed checkpoint under one rule, also with `checkpoint_interval_s = 0`.

The holders in the catalog decide only whether a server that cannot list its files may have some. All else comes from what the servers list and read.

## Why the release is a record

A drain ends once the catalog lists the server as released. A status computed from each manager's cached catalog would race with a checkpoint that is
being recorded, and with another manager's handover. In one record, a compare-and-swap orders them:

- A release is dropped, and the handover repeated, if another release, or a checkpoint with files on a draining server, was recorded since it began.
- A checkpoint is refused if some range is only on servers that were released since it began.

Each half of the first condition was removed in turn, to see whether `tests/simulation/scenarios/handover_test.cc` notices. Without the comparison of checkpoints, the
random scenario failed. Without the comparison of releases it passed: a later map also shows the earlier servers as draining, so the second handover moves their files too.
The loss needs a second manager that ignores them, as after a false crash verdict, and has a directed scenario now.

At first any new checkpoint dropped a release. A soak test on real processes replaced one to four servers at a time under load, with a periodic checkpoint every 3 s and up to eight
manual ones. In 45 rounds it lost no file, but drains grew from 1 s to 18 s, and one round gave up: a handover of all checkpoints took longer than the interval. A handover now also
remembers the checkpoints that it has completed, until the draining, remaining or released servers change. In 51 rounds none gave up, and the longest took 10 s.

The first version never withdrew a release. A repair may use a drained server again, though, and checkpoints of its ranges would then have been
refused when they matter most. A release now has its map version, and a checkpoint from a later map withdraws it.

## Who coordinates a manual checkpoint

The command still does, and a manager then adds it to the catalog. With a manager as coordinator, its crash would need a lease and a takeover into a
directory that may already have a manifest, and Ctrl-C would no longer cancel. An interrupted command leaves nothing that anyone must finish: it has reported
nothing, and retention and handover belong to the managers.

## Storage interface

`CheckpointStore` is asynchronous, like the `FileSystem` below its directory implementation, so the simulator runs it. Tools read through a private event loop.
A blocking interface would suit libcurl better, but the servers would have needed a second copy of the batching in `ThreadedFileSystem`.

## Measurement

Three servers with 251 MiB each were replaced by three others, by SIGTERM to one after another. All ran on one overloaded machine; these are single runs.

| Checkpoints | Seconds from SIGTERM to exit |
|---|---|
| None | 1.44, 1.60, 1.54 |
| Three, of 251 MiB each | 1.70, 1.69, 1.89 |

The first two exits only verify, and the third copies 753 MiB. On a disk of 200 MB/s, a server's copy of one checkpoint of 12 GB would take a minute if one neighbour read it alone, so
such a drain can reach the default grace period. That was calculated, not measured.
The handover therefore downloads the last copies of all checkpoints before it verifies any other copy.
