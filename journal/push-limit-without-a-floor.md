# A push limit that can fall to 0

## Problem

`test_crash_during_large_pushes_does_not_fill_the_disks` once timed out in CI. An independent, model-run stress check found that the disks did fill, which
the test never checked: 189 `ENOSPC` in 37 rounds, each of which stopped the range for 1 s. [The budget](bugs/11-large-pushes-fill-disk.md) bounded the bytes in
flight, but never below 2 MiB unless a snapshot was due. A snapshot that did not fit was not due, so pushes then went on until the disk was full.

## Rule

Pushes get a fraction of the space beyond the next snapshot, with no minimum. Every acknowledgement follows a sync, which measures the space again.

| Part | Without it |
|---|---|
| The limit falls to 0, and the space is then measured at each tick | Writes fail, or the range waits for a sync that never comes |
| The largest staged push may use its own part of the next snapshot | Deadlock: only its commit releases those bytes |
| The threshold of a compaction falls with the usable space, to 16 KiB | Deadlock: six replicas with under 4 MiB to reclaim each can fill a small disk |
| A first snapshot leaves space for the second | It releases no file, so no later snapshot might fit |
| Bytes that are appended but unsynced count | No acknowledgement waits for the next snapshot. `test_simultaneous_large_pushes_do_not_stop_the_cluster` had a failed write in one run, probably for this reason |
| A joiner reports a limit too | Its log has no compaction. In one run with pauses it filled two disks, and the range passed through 120 epochs |
| The [save of the other replicas](one-capacity.md) does not count as free | Synced entries take its space |
| A shortage that lasts 2 s, while the free space does not change, counts as a write error | No write fails any more, so nothing would evict the server or tell the operator |

Only the rows with a run were seen to fail. The others follow from the sizes.

## What failed

A margin of twice the limit for small pushes let a large fragment in flight starve them at small limits, which
`Session.NewClientsStarveNoWorkerWhoseClockIsAhead` caught. The margin now covers one fragment.

## Limits

- Large pushes on a disk of the minimum size are serial, with a snapshot for each, so `test_large_pushes_complete_within_ten_seconds_of_a_crash` still
  depends on the machine's load.
- Servers that share a file system each reserve only their own snapshots. If another program has taken most of it, their snapshots can fail and be retried.
