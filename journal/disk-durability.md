# Disk durability

**Problem.** Three replicas in memory do not survive a site's power loss, and a checkpoint is up to ten minutes old.
Separately, a joiner's log was limited by memory, so a slow copy could stall its range.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| When to sync | Before each forward: three syncs in series | Forward at once, and send the synced index after it. The syncs overlap, for one small message per sync. |
| Which file is current | The highest epoch on disk: a server may never have adopted the last epoch in which it took part | The map names the candidates, and [their files are compared](old-disks.md). It keeps crashed members as standbys, and a directory id links a new process to an old one. Recovery is then the existing rebuild. |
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

## A run that fell behind

A 20 s run at 640 pairs/s per server once reached a push p99 of 3.5 s, although the disk saturated only at about 3,800. The
first suspects were compaction and the removal of old files. Both were wrong: the run repeated with a p99 of 84 ms, while
a 6 s run, too short to compact, reached 1.9 s as compilers wrote to the same disk.

The limit was latency, not throughput. A step is a push and then a pull, and each waits for the slowest of 48 files. Once
that takes 100 ms, a worker needs more than its step interval and falls behind at any load. The median was already 40 ms.
Samples of the I/O threads' kernel stacks, and the code, gave two reasons:

1. A sync was seven disk operations in series: direct writes of the whole blocks and of the padded last block, a truncation
   that read that block back and wrote it again, two metadata writes and the flush. Appends under 256 KiB are now buffered.
2. A server's twelve files were hashed to eight threads, so a push waited for the longest queue. Each busy file now gets a
   thread, up to 32.

| Version | Push p50, ms | Push p99, ms | Server CPU per pair, ms |
|---|---|---|---|
| Before | 38, 44, 27 | 94, 112, 84 | 1.3 |
| With buffered appends | 20, 18, 19 | 61, 87, 76 | 1.4 |
| Also with a thread per file | 12, 12, 14 | 33, 46, 68 | 1.7 |
| Before, beside `dd` writing 0.8 to 1 GB/s | 78, 56 | 251, 202 | 0.9 |
| With both changes, beside `dd` | 31, 24 | 329, 218 | 1.1 |

These are alternating runs of 6 s. Faster syncs are more frequent, which costs CPU time at this low load. Another writer
on the disk still sets the tail latency, so a server should have its disk to itself.

## Cost

`chainps bench workloads/durability.toml`, with `--set 'durability="memory"'` or `--set workers=400`, three runs each. All four
servers shared one virtual ext4 disk without a journal, and unrelated builds ran on other cores. Bytes written are the
servers' `write_bytes` in `/proc`. No run had a violation or an eviction.

| Workers | Mode | Pairs/s per server | Push p50, ms | Push p99, ms | Server CPU per pair, us | Written, MB/s |
|---|---|---|---|---|---|---|
| 32, 3 s | memory | 640 | 1.3, 1.2, 1.3 | 2.1, 2.2, 2.3 | 250 | 0 |
| 32, 20 s | disk | 640 | 13, 12, 12 | 31, 45, 46 | 1,700 | 129 |
| 400, 5 s | memory | all 8,000 | 3.4, 3.8, 2.7 | 8.9, 7.9, 6.5 | 84 | 0 |
| 400, 5 s | disk | 4,327, 4,600, 5,257 | saturated | saturated | 160 | not measured |

The servers write twice the three copies of the gradients, counting pulls, snapshots and each sync's partial block. Before the
two changes, disk mode saturated at 4,416, 4,514 and 4,091 pairs/s, so they gain little capacity.

An append of 8 KiB plus `fdatasync`, by 32 threads with one file each, took these medians on the same disk:

| Write pattern | Two runs, ms |
|---|---|
| `O_DIRECT`, then a truncation to the exact length | 5.2, 4.6 |
| Buffered (in use) | 3.1, 2.6 |
| `O_DIRECT` over blocks that were written before | 1.3, 1.4 |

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
