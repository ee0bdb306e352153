# A window of pending steps

## The problem

A step needs every range, so any pause of any server stops every loop. `push_async` existed, but a job awaited each push before it sent the next
(bugs/56-pushes-in-flight.md), `Optimizer.step()` never used it, and a job prefetched one batch and saved synchronously.

## Decisions

- **A refused push ends the client's pushes.** Otherwise step k+1 could be applied after step k was refused, and neither `last_step` nor a job's
  progress would describe the rows. The pipeline cancels the later pushes, since they are already in flight when the caller learns of the failure.
  Flushes repeat the error, so that a job that swallows it cannot save a position beyond it. Continuing after the error would need the caller to resend a whole window.
- **Every blocking call waits for the window.** My first plan changed each read-modify-write of chainps.torch instead, such as `weight[ids] = normalize(weight[ids])`,
  which would erase pending pushes. With one rule in `begin_blocking_call`, only a prefetch is stale.
- **`last_step` counts pending steps.** With only acknowledged ones, `step=last_step + 1` would repeat a pending step, silently if the data is equal. A `last_step` that waits
  would end the overlap in any loop that logs it. This way a job's progress recorder needed no change.
- **Periodic saves run in the background, and keep their schedule.** An ordinary save starts a new schedule, under which no rank may push before the save is stored.
- Not done: shared sessions (refused), and the saves and prefetch depth of streams.

## Blocked time

`benchmarks/pending_steps.py --duration 6`: a `resume` loop with 20 ms of simulated computation, 1,000 ids per step, a save every 100 steps, and
six servers. Three alternating runs on an overloaded machine (load about 90 on 32 cores). Each checks that every batch was applied once.

| Fault | Window 0: blocked; longest, ms | Window 20 (400 ms) |
|---|---|---|
| A random server pauses for 60 ms twice a second | 22.1, 23.5, 21.4%; 127, 92, 83 | 0.29, 0.19, 0.18%; 5, 10, 10 |
| A server is killed | 13.0, 14.0, 12.3%; 67, 34, 32 | 0.04, 0.06, 0.01%; 4, 5, 1 |
| A server stays silent | 15.1, 14.5, 14.0%; 147, 113, 112 | 0.07, 0.03, 0.07%; 6, 2, 5 |

With window 0, about 12% are ordinary round trips on that machine. I did not measure the window without background saves, nor find the cause of the remaining waits.

The first version of the benchmark counted all time in which the thread neither ran nor waited for a core. It gave 0.1% with pauses, and later 2.6 to 9.0%, and
6.1% without any fault. Timing each call showed that almost all of that fell in calls without a voluntary context switch, while the hypervisor stole 15% of the
time. It now counts only steps with such a switch. That still includes their stolen time.

## Cost in AUC

`examples/dlrm/train_dlrm.py --steps 500 --batch-size 512 --dim 8 --width 64 --id-count 100000`, seeds 0 to 2, synthetic clicks with Zipf ids, row-wise Adagrad.
Window 0 prefetches one batch.

| Window | AUC | Mean difference |
|---|---|---|
| 0 | 0.7498, 0.7519, 0.7534 | |
| 2 | 0.7503, 0.7510, 0.7532 | -0.0002 |
| 20 | 0.7501, 0.7481, 0.7523 | -0.0015 |

Seeds differ by more than windows do, so 0.0015 is a rough figure. Real data and higher rates may cost more.
