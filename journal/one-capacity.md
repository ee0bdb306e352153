# One capacity: a server holds only what it can save

## Problem

A stop writes a server's replicas to its disk, but only memory limited what a server took. [The managers' accounting](bugs/repairs-ignore-disk-space.md)
compared measurements from different instants, and exempted crashes and evictions. It needed [three fixes](bugs/stalls-for-disk-space.md), and
left two ways to lose ranges at SIGKILL: a repair after a pause, and [synced entries](bugs/synced-entries-fill-disk.md). An independent, model-run
design review paused and stopped nine of twelve servers in turn, and the last three hung on `ENOSPC`.

## Rule

The memory limit is at most a fraction of the disk limit (`server/capacity.h`). Pushes, copies, drains and restores already respect the
memory limit, and its owner enforces it. The managers' accounting is deleted.

## Options

| Question | Option | Verdict |
|---|---|---|
| When to measure | Follow the free space | Rejected: a disk that fills for a minute would abandon copies and refuse rows, and the server's own checkpoints would lower its limit |
| | Reserve the save with `fallocate` | Rejected, not built: it also holds against other programs, but doubles the memory on tmpfs and promises nothing on copy-on-write file systems |
| | At the start, and then only upward | Chosen. Freeing space needs no restart |
| Servers on one file system | The launcher divides it | Leaves several `chainps server` on one machine unsafe by default |
| | Locks on the mount point | Misses containers, and unrelated clusters would shrink each other's limits |
| | Each server counts those in the map with its boot id and device | Chosen. The count never falls, because a stopped server leaves the map but not its files |
| A directory above the limit | Raise the limit to a multiple of the files | Rejected: the memory of a file varies threefold with the row size, and each restart would raise the limit again |
| | Exempt the ranges of which the directory has files | Chosen: exact, since their save replaces those files |
| A joiner's log on disk | Fail its writes before the space of the save | Built and removed: a failed log ends the epoch's progress for good |
| | The joiner reports a push limit | Chosen. See [the push limit](push-limit-without-a-floor.md) |

## Wrong guesses

- **Free space plus the server's own files is the same at each start.** Six servers on 276 MiB had limits of 23 MiB. After a stop beside one
  checkpoint they would have had under 5 MiB, and the cluster did not settle. The files of the other servers and the periodic checkpoints now count
  as available, and the ratio pays for three checkpoints. Giving each server its own files plus a share of the free space instead would
  raise the limits at each rolling restart, from 50% of the disk to 75% and 87.5%.
- **A second participant without memory just logs.** It began a new copy every second, and was evicted after ten for "losing every copy stream". The
  planner took its return to the list of joiners for a finished copy. Lower limits made that path common.

## Cost

A small disk limits the model, where it used to limit only a stop. `workloads/standard.toml` has 22 GB of replicas and would need over 43 GB of disk, so
the bench passes `--no-save`. After a crash on tight disks a range keeps two members and syncs, where it used to get a third.

## What no design fixes

If all members of a range get SIGTERM and no other server has room, the range is saved and waits for them:
`test_range_that_no_other_disk_can_take_is_saved_by_its_members`. Another program can still fill the disk, so a save still retries.

**Tests.** `tests/cluster/test_disk_limit.py`.

## The ratio with local checkpoints

It was 2 + 3 with memory durability. On the stress test's shared disk that cut the memory limit from 100 to 76 MiB, so three neighbours could no longer drain. Only four copies last: the save, two checkpoints and
the next one. But with a ratio of 4, the third checkpoint of a full server failed, because a checkpoint also leaves a twentieth of the disk free. The ratio is 4.5, and
`test_full_server_has_space_for_local_checkpoints_a_stop_and_a_restart` checks it without pushes during the checkpoints.
