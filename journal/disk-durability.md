# Disk durability

**Problem.** Three replicas in memory do not survive a site's power loss, and a checkpoint is up to ten minutes old.
Separately, a joiner's log was limited by memory, so a slow copy could stall its range.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| When to sync | Before each forward: three syncs in series | Forward at once, and send the synced index after it. The syncs overlap, for one small message per sync. |
| Which file is current | The highest epoch on disk: a server may never have adopted the last epoch in which it took part | The map decides. It keeps crashed members as standbys, and a directory id links a new process to an old one. Recovery is then the existing rebuild. |
| Torn end or corruption | Stop at the first bad record: one flipped bit silently drops acknowledged pushes | A marker after each sync, which the reader also searches for behind a bad record |
| A rebuild's memory | Merge all joiner logs, then apply: a spilled log does not fit | Log the tail's APPLY messages too, and replay epoch by epoch |
| A split | Stall until both parts have snapshots | Each part continues the file of the whole |
| Unreadable files | Report the range lost: that is final for workers, and the cause may be a wrong permission | Wait, say why, and try again after a restart |
| A joiner log that cannot spill | Evict the joiner (built first): the restarted copy can meet a full disk again | RETRY while the copy finishes |

## How it works

**Writing.** Each member appends an entry to its replica's file and forwards it at once. A file has at most one sync in
flight, and the next one covers everything that arrived meanwhile. Each member tells its successor the last index that it
and all its predecessors have synced. The tail applies and answers only up to there, and only what every joiner has
echoed. A joiner syncs an entry to its joiner log before the echo, unless the range still has all its members. It
reports that it has caught up only once its own snapshot is synced.

**Compaction.** A replica's file is a copy stream: the sessions, then chunks of rows interleaved with entries, then more
entries. Once it is 16 MiB larger than twice that snapshot, the server writes a new one beside it, one range per thread at
a time, and then deletes the old one. After a split, each part continues in a file of its own until it is compacted.

**Reading.** A restarted server is a new, empty server. It reports the id of its data directory, and the map keeps crashed
members as standbys until their range is repaired. If a range has no reachable member, the managers start an ordinary
rebuild, in which the new server stands in for the crashed one with the same directory. It loads that server's newest
complete snapshot, replays the joiner logs of any later epochs, and syncs a snapshot of its own before it becomes the only
member. The old files stay until the range has all its members again, so a recovery may be interrupted at any point.

**Files.** `disk-id` holds the directory's id. `configuration-THREAD` holds a thread's latest map and the table definitions; a
member acknowledges nothing in an epoch until its map is there.
The others are named `CLUSTER-MAP_VERSION-NUMBER-SERVER-FIRST-LAST.KIND`, in
hexadecimal, where `FIRST` and `LAST` bound the range's arc and `KIND` is `snapshot`, `continuation` or `joiner-log`. They
use the [record format of checkpoints](../docs/checkpoints.md). After each sync, a marker record states the synced length. An
invalid record is corruption if a marker behind it covers it, and otherwise a torn end.

With `"memory"`, the data directory is created only if a joiner's log exceeds 2 GiB per thread. The rest of that log goes to
the disk, and the range's requests wait for its syncs until the copy ends.

## Cost

`chainps bench workloads/durability.toml` with `--set durability=...`, `workers=...` and `duration_s=5`, in a build with test
hooks. All four servers shared one virtual ext4 disk, which unrelated builds and tests were also using. Bytes written are
the servers' `write_bytes` in `/proc`. No run had a violation or an eviction.

| Workers | Mode | Pairs/s per server | Push p50, ms | Push p99, ms | Written by all servers, MB/s |
|---|---|---|---|---|---|
| 32, three runs | memory | 640 | 2.3, 2.4, 1.8 | 9, 16, 7 | 0 |
| 32, two runs | disk | 640 | 54, 41 | 83, 74 | 107 |
| 32, one run of 20 s | disk | 531 of 640 | 226 | 3,522 | 97 |
| 128 | disk | 2,560 | 87 | 189 | 403 |
| 400 | disk | 3,772 of 8,000 | 1,465 | 2,797 | 530 |
| 400 | memory | 8,000 | 3.3 | 9 | 0 |

Disk mode saturates at about 3,800 pairs/s per server, with 172 us of server CPU per pair; memory mode carries 8,000 with
74 us and is not saturated. Pulls take as long as pushes. The servers write 1.4 to 1.7 times the three copies of the
gradients. The 20 s run fell behind at a load far below that saturation; whether other users of the disk or the longer run
caused it was not established. One untested suspect is compaction: at about 2 MB/s per file, the 5 s runs of that load ended
before the first one. Each removes a file of over 16 MiB on an I/O thread that also syncs other files. Against that, the run with
128 workers wrote enough to compact, and kept up.

An append of 8 KiB plus `fdatasync`, by 32 threads with one file each, took these medians on the same disk:

| Write pattern | Two runs, ms |
|---|---|
| `O_DIRECT`, then a truncation to the exact length (in use) | 5.2, 4.6 |
| Buffered | 3.1, 2.6 |
| `O_DIRECT` over blocks that were written before | 1.3, 1.4 |

So most of a push's latency is not one sync. It waits for the slowest of 48 files, which queue for eight I/O threads per server.

## What it would take to be the default

1. One log per server thread instead of one per replica, in recycled segments: one sync of the third kind per group commit.
   A recovery must then read that log once for all its ranges.
2. Pulls that do not wait for a sync. Today they are log entries and may carry a commit.
3. Fewer bytes. At full load a server receives about 250 MB/s, or 22 TB a day, which is more than five daily overwrites of
   a 4 TB disk. The first two steps do not change that, so only smaller gradients or high-endurance disks would.

## Testing

A fifth of the simulator's seeds use disk mode, with power losses of any subset that drop or tear unsynced bytes, and a
compaction every few entries. The seeded bugs `no_sync` and `only_tail_syncs` are caught within 50 seeds. Four of the first
2,000 seeds failed because an etcd rollback preceded the loss of every server's memory, which was etcd's only backup.
The servers now store the map and the registry (configuration-store.md).
