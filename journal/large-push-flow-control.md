# Pushes of 2 GiB: flow control, and commits without repeats

## The problem

A step of a million rows of 128 floats is 520 MB, and the limit was 256 MiB. Raising the constant alone was unsafe. Each worker's oldest push was always
admitted, because a push frees its memory only once all its ranges have staged it, so a refusal can deadlock. A server's memory therefore grew with its
trainers: a profile of 3d58bc7 saw 4.7 GB for 1 GB of rows. And one entry applies only three fragments, so the client repeated its next pull until all were
applied: 1,090 retries in a run without faults.

## Options for the bound

| Option | Why not, or result |
|---|---|
| Reserve a push's bytes on all ranges before sending | Another round trip, and reservations are state that every failover must carry. Two partial reservations deadlock just as two partial pushes do. Not built. |
| Refuse with RETRY beyond a limit | Deadlocks as soon as two pushes each fill one range. Not built. |
| Apply fragments on arrival | Not atomic. It exists as `Atomicity::kRange`. |
| Give the queue of `DiskAdmission` a second limit, from memory | Chosen. It already orders pushes alike on all heads, stages one at a time beyond its limit, and has a stalled younger push aborted. |

The memory limit applies only to large fragments. A share can be 1.3 MB, and an aligned burst of 2,000 small pushes is 16 MB per range, so small
steps would have been refused. The budget is capped at 1 GiB by judgement, not by measurement: one push already occupies all of a server's threads.

The queue needed two additions:

- **A window in the client.** Otherwise the fragments that wait only move from staged memory to the head's queue. The window is per range: with one for the
  whole push, a range that holds the push back would starve the range on which it has its turn, and the argument against deadlock would fail.
- **An older push keeps its turn between two fragments.** With a window, the oldest push often has nothing waiting at the instant at which the limit is
  reached. One head would choose a younger push and another the older, which costs 250 ms and an abort. This was found by reasoning, not measured.
  Its first version counted a push without a start time as the oldest, which three existing unit tests caught.

The argument is in `chain/disk_admission.h`. `scenarios/large_push_test.cc` checks it with eight pushes, a budget of one byte, and the crash of a head or a
worker, and 15% of the random seeds have a tiny budget. My first assertion there was wrong: it counted the first fragment of each push, which is small in
the simulator and never waits.

## Options for the commit

| Option | Why not, or result |
|---|---|
| One entry applies everything | A server's share of 2 GiB would block its event loop for far longer than the 100 ms after which it is evicted. |
| More fragments per entry | The same, and it changes the replay of stored logs. |
| The head appends all the needed entries at once | The tail applies what it has received without a pause, and other workers wait behind all of it. |
| The head appends them a few at a time, and holds the request | Chosen: `CommitPacer`. Each entry is what a commit notice already causes. |

With requests of 256 KiB and no pacer, a trainer with a million rows of 64 floats repeated 448 requests per step. With it, one with 260,000 rows repeats
none, where it had repeated 64 per step. A `RESOLVE` is still repeated by its sender, because its commit counts only under its ballot.

## The first window was too large

The first window was 128 fragments over all ranges, so 32 MiB with one range. The existing test with 12 workers and two pushes of 16 MiB each then offered 384 MiB to
a queue of 64 MiB. The head refused the excess, and its retries took the bandwidth of the oldest push: 25 s instead of 5 on idle cores, and no progress for some workers on
a busy machine. With at most 8 fragments per range it takes 7 to 8 s on the busy machine. Enough trainers still overflow the queue, but each then repeats 2 MiB per range.

## A million rows, eight trainers and a crash

    benchmarks/large_trainer.py --server-threads 4 --trainers 8 --dim 128 --ids 1000000 --table-rows 80000 --seconds 9 --crash

On cac55ef, with four servers and a spare on 32 cores, both of two runs completed, and the replicas were identical afterwards. A step took 4.8 and 4.1 s on average,
and at most 7.8 s. The fullest server peaked at 4.9 and 5.1 GB. Its rows, the budget, one push and the queue explain about 2.6 GB. I attribute the rest to the
logs of the repair, which may take 2 GiB per thread, but did not measure that.

A third run (e67c451, 24 s on an overloaded machine) sampled each server. With 0.83 GB of rows, the members took 1.06 GB when idle, 2.2 GB under load and 2.5 GB after the
crash. Only the spare, which is the joiner, grew further, to 4.4 GB, within 3 s of the crash. That fits the joiner logs, whose documented bound is 8 GiB for four threads.
Each trainer took 1.7 GB, of which 1.0 GB are its own arrays. The replicas were identical afterwards.

## A push of 2 GiB

`LargeCallTest.DISABLED_TheLargestPushEvictsNobody`, which checks every value, passes in 22 s on a busy machine. On four servers, a step with 4.13 million rows of 128 floats
took 1.9 s, and the fullest server peaked at 3.75 GB, with 1.8 GB of rows and a share of 1.6 GB of the push.
