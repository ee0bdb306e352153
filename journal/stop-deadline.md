# One deadline for the drain of a stop

**Problem.** A drain on SIGTERM had three timeouts that depended on the map: 10 s by default, none if a neighbour was stopped or the durability was disk,
and 10 s whatever the option if all members of a range were stopping. Each was the repair of the one before ([history](bugs/drain-outlasts-grace-period.md)).
They were wrong in both directions. One drain outlasted SIGKILL without a save. An independent, model-run stress test showed the opposite on spot machines, whose disks vanish:

- Three members of a range, with 120 s and `--drain-timeout 110`, gave up after 10 s on copies that needed 25 s.
- On 16 servers that were 57% full, the drains of three ring neighbours were refused, because only the next servers clockwise were considered.

The server was guessing a number that only its operator knows.

## Options

| Option | Result |
|---|---|
| Save at once, without a drain | Loses the range with the disks. Not built. |
| Drain until the grace period minus the estimated save time, then save | A prototype with a fixed 22 s passed the slow-drain tests. But 30 GB at a conservative rate leave no time for the drain, which is all that helps a spot machine. |
| Sync each push to disk during every drain | Reuses synced epochs, but gives each rolling restart the latency of the disk. Not built. |
| **Drain until 8 s before the end, and write the save meanwhile** | Chosen. |

The early snapshot is the `ReplicaWriter` of disk durability, but no acknowledgement waits for it. The stop only appends its last record and the marker. It starts
when the remaining time equals the allocated bytes at 50 MB/s, so a short drain writes nothing. The estimate no longer decides how long the drain lasts, so a
wrong one costs only disk writes. Since nothing slows the pushes, 256 MiB per thread that wait for the disk end the drain.

A rebuild reads the unlisted files of a crashed participant of a synced epoch, and an early snapshot may lack acknowledged entries. Such a
participant therefore writes none. It has the snapshot of that epoch.

## Targets

A draining member is replaced by the joiner that a repair would choose. A drain that can move only some replicas is accepted now, since one moved replica
keeps a range alive.

My first version always removed a draining member when a joiner was promoted. `ReplicasStayInDistinctFailureDomains` failed: a joiner of the target chain
may be meant to replace another member of its own domain. Only a joiner from outside the target chain now displaces the draining member.

Progress is a change in the server's number of ranges, or in the bytes of any running copy, behind which its own may be queued. It used to be any new map, so
each stop restarted the 10 s of the others.

## Measurements

Both scripts of the stress test failed 3 of 3 runs before, and passed afterwards (one run each, longest calls 0.03 and 0.35 s). The tests are in
`tests/cluster/test_slow_drain.py` and `ResizeTest`. The simulator's fault `stop_server_after_early_save` mixes early snapshots with all other faults.

An earlier figure, from the manual: four servers with 3.7 GB of replicas on one virtual disk exited 2.8 s after SIGTERM, and served 2.1 s after their start.
