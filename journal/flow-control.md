# Flow control: one memory account, one queue rule, one window

## The problem

Each queue had its own constant per range or thread, and their sum was several times the memory above `--memory-limit`. Servers fill at the same rate, so [all were killed together](bugs/overload-exhausts-memory.md).
Where a limit did apply, each refusal cost its payload again, and [the retries starved the chains](bugs/pipelined-pushes-collapse.md).

## The design

| Part | Rule | Where |
|---|---|---|
| Account | Every limit is a fraction of the spare memory: 1.25 times the limit, less the rows with their gaps and prefaulted pages. It is recomputed on each tick. | `chain/memory_account.h` |
| Share | A server divides its budget among its replicas by the size of their arcs. The lowest share of a range's participants, joiners included, reaches the head in `kPushLimit`. | `chain/push_limit.h` |
| Queues | Small and large fragments each have a queue, ordered by the start time of their push. New pushes stop at half of the share, late fragments of admitted pushes at all of it, and then one push has the turn. | `chain/push_queue.h` |
| Refusal | A full queue keeps only the header, and sends `RETRY` once it has reserved space. A notice each second keeps the client from sending a duplicate. | The same |
| Window | One per session and range, oldest push first. A refusal halves it, and acknowledgements add a sixteenth of their size. | `session/send_window.h` |
| Work | One budget of rows per loop iteration, for all ranges. | `chain/apply_scheduler.h` |

## Options

All but the chosen ones were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| Smaller constants | Their sum still depends on the numbers of ranges, threads and workers. |
| Stop reading from clients | Commits, which free the memory, share the connections. |
| One queue for all fragments | Small steps would wait behind a push of 2 GiB. |
| A start time on every fragment | It occupies the field that the relay cache uses, and such a fragment cannot deliver a commit. Clients state one only for 2 s after a notice or a large push. |
| The head's arrival time as the order | Heads would disagree by the jitter of a burst, and every disagreement costs an abort. |
| Ask for space before sending | It would save the first transmission of a discarded fragment, but needs a new operation. It was [added later](fragment-announcements.md). |
| A new reply code for the notice | A client of 0.4 would close the connection. It ignores `kLaterPush`. |
| Spill a push that cannot fit | Staged fragments are replicated state, which copies, splits and checkpoints read. Such a push is refused. |

## What failed

- **Ordering pushes without a start time by worker id.** That works for new clients, whose unordered pushes drain. Clients of 0.4 never state a time for a small fragment, but do for the large ones of the same push,
  so the two queues disagreed and deadlocked: 40 pushes in 15 s against 2,812. Their small fragments now keep the rule of 0.4.
- **One limit for a worker's oldest push and its pipelined ones.** Four pipelining workers behind a slow link filled the queue, and another worker's push took 7.5 s instead of 0.04 s. Pipelined pushes now stop earlier.
- **Keeping only 64 headers at a tiny share.** The refused excess was repeated 1.5 times per fragment in the simulator. The minimum is 512.
- **The first test of the logs.** Its large initial push raised the checker's allowance above the logs, so the seeded bug passed.

An independent, model-run check of the servers found the first two.

## Results

Containers of 2 GiB, with the kill for memory emulated, and rows at 70% of the limit. One run each.

| Case | 0.4.0 | Now |
|---|---|---|
| 32 workers with 16 pending pushes of 3.4 MB | All servers killed | A peak of 1,397 MiB |
| One power loss under load | All killed | 1,657 MiB |
| One crash under load | All killed | 1,685 MiB |
| 32 trainers with 8 pending pushes of 7.5 MB, on links that carry 1,473 in 70 s | 0 pushes | 1,335 |

Six servers with 64 ranges on links of 1 Gbit/s, which carry 73 pushes of 3.4 MB a second. The workers push without a pause. One run of 15 s each, on an overloaded machine.

| Workers | Pending steps | Rows | Fault | Pushes a second | Peak of 2,048 MiB |
|---|---|---|---|---|---|
| 32 | 16 | 95% | | 56 | 1,726 |
| 320 | 0 | 95% | | 52 | 1,784 |
| 320 | 16 | 95% | | 43 | 1,783 |
| 320 | 16 | 80% | A power loss | 0.2 | 1,817 |

The memory stays bounded and no live server is evicted, but the rates miss the aim of 80%, and pending steps still cost a sixth. In a longer run, the stall after the power loss lasted about 25 s, and 30 to 45 pushes a second followed. [Announcements](fragment-announcements.md) have since removed it.

The cost, in three alternating runs on an idle machine with 32 cores. The standard workload ran for 24 s with a crash after 10 s, and had no violation. The build also has other fixes of the same day, but not the lower limits of pipelined pushes.

| | 0.4.0 | Now |
|---|---|---|
| Server CPU per pair, us | 119, 128, 114 | 124, 124, 124 |
| Push p99, ms | 8.2, 12.6, 7.6 | 8.9, 8.2, 8.8 |
| Longest push, ms | 64, 62, 54 | 56, 60, 72 |
| Repair, s | 2.5, 3.4, 2.3 | 2.5, 2.6, 2.7 |
| One large trainer, million rows a second | 3.26, 3.11, 3.23 | 3.10, 3.18, 3.24 |
| Eight large trainers | 4.16, 4.22, 4.17 | 3.76, 3.86, 4.18 |
| CPU seconds that the host withheld | 1.5, 25.6, 0.3 | 1.5, 3.4, 1.4 |

Eight large trainers were 8 to 10% slower in two of the runs, which later runs did not confirm. Four alternating pairs with Python trainers had 2.86, 2.91, 2.90 and 2.72 million rows a second for 0.4.0,
and 2.91, 2.78, 2.80 and 2.85 with the flow control. The servers' threads are saturated in both, and no function of the flow control is among the first 24 of the profile. The standard workload's CPU time is 4 to 9% above the two undisturbed runs of 0.4.0.

## Not done

- No run had rows above 95% of the limit, 8 GiB, two crashes, a checkpoint, or a kernel that kills for memory.
- Checkpoint buffers are covered only by a fixed eighth of the headroom. Gaps, empty tables and connections were [added later](bugs/memory-outside-the-account.md).

## Two crashes under overload, with the bypass

An independent, model-run check on a quiet machine ran 320 pipelining workers through two crashes, power losses or staggered faults, with a ceiling of 2,048 MiB and `--no-save`.
A kill was emulated at that much anonymous memory.

| Rows, of the limit | Runs | Peak anonymous memory, MiB | Peak resident memory, MiB |
|---|---|---|---|
| 90% | 14 | 1,949 to 1,983 | 1,962 to 1,996 |
| 98% | 10 | 2,021 to 2,043 | 2,033 to 2,056 |

No server was killed or wrongly evicted, and no row was wrong. At 98% the resident memory passed the ceiling in 5 runs, and a real cgroup also counts sockets and page tables.
Completed pushes were 8 to 30 a second, of 49. ad2e92b3 lost all servers before the crashes.

One earlier run at 90%, with a first form of the bypass and a load average of 230, ended in `DataLossError` and left no logs. Its cause is unknown. The bypass has since been closed during repairs.

The same check alternated workloads/standard.toml (25 s, one crash) with ad2e92b3:

| | ad2e92b3 | With the bypass |
|---|---|---|
| Push p50, ms | 3.84, 3.86, 3.76 | 4.20, 4.32, 4.08 |
| Push p99, ms | 8.4, 9.4, 10.1 | 15.8, 9.8, 8.0 |
| Longest call, ms | 73, 62, 75 | 62, 77, 62 |
| Server CPU per pair, us | 124, 126, 122 | 124, 126, 118 |
