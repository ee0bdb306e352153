# Incremental checkpoints

## The problem

Each checkpoint wrote every row, however few had changed, and a publisher of deltas needs one every 10 s. The target: with 1% of the rows changed, at most 2% of
the bytes, with the same cut at whole pushes, and no further byte per row. Rows already had a write time in seconds.

## Finding the changed rows

| Option | Result |
|---|---|
| The manifest records each range's time, and any replica writes the rows from that time on | Not built. A range's clock starts again after `remove --accept-data-loss` and changes in a merge, in the same cluster. Each such event would need its own rule, and a missed one loses rows silently. |
| Each replica keeps a **mark** per checkpoint: its id and the write time | Chosen. One rule: a replica that has the mark has applied every later entry. Any other writes its range whole. |

Members that write no file set their marks when the attempt starts, so the successor of a failed head continues the chain. A joiner has none: once it is the head,
its range is whole in one increment. A copy could carry the marks and deletions; that was not built.

**A second is too coarse.** A table that is filled, saved and changed within one second would be written twice in full. Waiting for the next tick adds up to a second
to every checkpoint. Ticking early lets rows expire early. So the write time may lead the clock of the TTLs, by one for each checkpoint and at most 16.
`Increment.HasAtMostTwoPercent...` takes four checkpoints in quick succession.

## Deletions and expiry

| Option | Result |
|---|---|
| List the ids of all unchanged rows | No state, but 8 bytes per row: 3% of a row of 64 values, which alone misses the target |
| A list of deleted ids per replica, of at most a byte per row | Chosen for `delete_rows`. When it overflows, the oldest marks are dropped. |
| Write a table whole when its cutoff has moved | Built first, and removed. The cutoff of a TTL below 64 s moves every second, and that of `max_row_count` after each 3% of new rows. A move during the cut also had to fail the attempt. |
| The reader applies the newest cutoff to the ancestors' rows | Chosen. The writer does nothing for expiry. A consumer of deltas keeps 4 bytes per id. |

## Pushes during the scan

A range file is rows interleaved with log entries, and an entry needs the row's earlier value. Taking that from the parent would make each delta read the whole chain.
The writer instead copies a row before the first fragment that names it, so an increment is replayed alone. That costs a hash set of the ids pushed meanwhile.
The set rehashes in one loop iteration, which would be noticeable from about ten million ids in one range (calculated).

The scan reads partitions unsorted, because it needs no cursor that other replicas understand.

## Measurements

Two million random ids of 64 values with Adagrad, 64 ranges, three servers of one thread, no training meanwhile. Everything ran on six cores, while other
work used the rest of the machine. Whole checkpoints and increments alternated three times; each increment followed a push to a new random 1% of the rows.

| | Bytes | Seconds, directory | Seconds, MinIO | Servers' CPU s, directory |
|---|---|---|---|---|
| Whole | 1,047 to 1,048 MB | 0.73 to 0.83 | 2.42 to 2.65 | 0.62 to 0.90 |
| Increment | 10.7 MB (1.02%) | 0.10 to 0.11 | 0.21 to 0.26 | 0.09 to 0.10 |
| Restore of the whole; of the increment (one run) | | 4.11; 4.23 | 5.15; 5.60 | 9.3; 9.4 |

During training, an increment also holds the pushes that arrive while it is written, as a whole checkpoint does. That was not measured.

## What the simulator found

With staged fragments, the frame that marks a file as an increment waited behind them, and the reader refused the file: 6 of 4,000 seeds. Since so few seeds had that
case, the checkpoint fault now takes chains. Then 4,000 seeds passed, of which 65 checked an increment. The seeded bugs `increment_without_deletions` and
`increment_without_pushed_rows` were first caught at seeds 609 and 28. Each check also applies the chain's changes as a follower would, and compares the rows.

## Limits

- On the servers' own disks, a drain hands files over one by one, so no server need have a range's whole chain. Listed increments therefore need shared or object storage.
- A restore reads each file of the chain. After splits, each part reads the whole file of its ancestor.
- Periodic increments are off by default: a damaged file breaks every later checkpoint of its chain, and the two retained checkpoints are then not independent.
- A server that fails during the final cut still restarts the whole attempt, of an increment too.
