# Checkpoints

## Problem

A checkpoint must not pause training, yet must hold whole pushes and name each worker's step. A push spans many ranges, and
Adagrad's updates do not commute, so rows that were copied at different times cannot be corrected afterwards.

## Options

Only the last was built. The others were rejected by argument, not by measurement.

| Option | Objection |
|---|---|
| Pause the workers | 7.3 GB at this disk's 0.79 GB/s is a pause of 9 s. |
| `fork()` and copy-on-write | Copying the page tables stalls every loop, memory may double, and the servers still need a common cut. |
| The copy stream in a file, with a cut | The files also receive every push until the cut. |

The stream already exists for joiners. The cut is each worker's highest commit at any range's stop mark. Taking the first
range's commit instead, or replaying past the cut, are seeded bugs that the simulator catches within 20 seeds.

The reader replays the unchanged state machine, with a filter on which fragments reach the rows. A first pass verifies the
file and collects the pushed rows; the second streams all other rows straight through. Restore sends rows through the new
chains as log entries, so it needs no shared file system and gets failover for free. Its price is that one machine reads
everything.

Any failure restarts the whole attempt. Continuing on another replica would save a few seconds per crash, but a file that
is lost after its stop mark invalidates the cut anyway.

## Measurements

One run of `workloads/standard.toml` (8 servers with 2 threads, 250 workers, 7.3 GB of rows). All servers shared one disk,
on which `dd` with direct I/O wrote 0.79 GB/s and read 0.71 GB/s. Other work loaded the machine (load average 65 on 32 cores).

| Operation | Time | Bytes | Rate |
|---|---|---|---|
| Checkpoint without pushes | 7.4 s | 7.3 GB | 0.99 GB/s |
| Checkpoint under load, restarted by a server's crash after 14.5 s | 17.4 s from the crash | 17.5 GB | 1.0 GB/s |
| `up --restore` of the first on 5 servers, including start-up | 9.1 s | 7.3 GB | 0.80 GB/s |

Push p99, per period of 100 ms, had a median of 13 ms and a maximum of 31 ms before the checkpoint. During it, up to the
crash, the median was 16 ms, but the first four seconds reached 311 ms. That missed the goal of 20 ms.

Two changes followed: ranges are scanned one at a time, and small frames are copied before they are queued, because each
pinned a whole receive block. One run of `benchmarks/scenarios.py checkpoint` at 69fe346, on a quiet machine whose disk wrote
2.1 GB/s, then saved 9.2 GB under load in 4.2 s and restored it on 5 servers in 6.9 s. Push p99 per period had a median of
4.2 ms and a maximum of 8.9 ms during the checkpoint. The machine changed too, so neither change's own gain is known.

The scenarios `checkpoint_server_crash` and `checkpoint_worker_crashes` inject faults 3 to 5 s into a checkpoint of the
standard workload: a head is killed, or ten workers are killed and ten others restarted. They then restore it on 5 servers
instead of 8, and compare all 16 million rows, Adagrad's accumulators included, with each worker's pushes up to its recorded
step. Three runs of each were exact. They had only 20 cores of a busy machine, and completed 58 to 85% of the due steps. Five
were saturated before the checkpoint began, so the latency of a crash during a checkpoint remains to be measured.

## What went wrong

- All of a thread's ranges were scanned together, so every file received pushes for the whole duration. At 0.64 GB/s of
  pushes, they took more of the one disk than the rows did. Ranges are now scanned one at a time. The figures above precede
  that change, whose gain is not measured.
- The final checkpoint first recognized a worker's connection by the client id in its frames. Forwarded entries carry that
  id too, so it closed the chain links and never finished. It now asks who opened the connection.
- The simulator found that a catalog response could reach a coordinator whose attempt had already failed.
- The cut checker first required of `atomicity = "range"` that no push follows the recorded step. The live cluster did not
  provide that: if a dead worker's push never arrived but a later pipelined one did, its successor resumed before both.
  Recovery now skips to the last push applied on arrival, and the checker is strict again.
