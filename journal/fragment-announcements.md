# Announcements: under overload a payload crosses the link once

## The problem

A full `PushQueue` discarded a payload after it had arrived. A server then receives four bytes for every three that it keeps, so 75% of the links' capacity was the limit, and every new epoch
repeated all pending payloads. See [the stall](bugs/overload-stalls-after-a-power-loss.md), and [flow control](flow-control.md) for the queue.

## The design

| Rule | Why |
|---|---|
| A head answers a discarded fragment with `kDeferred`. For 5 s the client then sends only headers (`kAnnounceFragment`), and each payload on `kSendFragment`. So it does for a refused fragment. | Payloads arrive only as fast as the chains take them. Without a full queue nothing changes. |
| Meanwhile it has one small push in flight. | A full queue keeps the links busy anyway. |
| A push starts only once all its ranges have space in their windows. | Its start time is then its arrival time at every head. |
| A head counts the older fragments whose payloads are on their way, and gives no younger push the turn. | The heads admit the same pushes. |
| A window starts with one fragment, and doubles as it is used. | No head can stop a burst that is already in the sockets. |

## Results

Six servers with 64 ranges on links of 1 Gbit/s, which carry 73 pushes of 3.4 MB a second, or 61 without one server. Each worker has 16 pending steps. One run each, on 20 cores.
The earlier rates are from [flow control](flow-control.md), and were measured on a busier machine.

| Workers | Rows | Fault | Before | Pushes a second | Peak of 2,048 MiB |
|---|---|---|---|---|---|
| 32 | 95% | | 56 | 69 | 1,704 |
| 320 | 95% | | 43 | 66 to 71, from 14 s after their start | 1,780 |
| 320 | 80% | A power loss | Almost none for 25 s | 48, 25, 12 and 18 in the first four periods of 2 s, which include the repair; then 53 to 61 | 1,808 |

With the same 320 workers on 12 cores at a load average of 350, almost no push completed after the power loss until the run's timeout. That was not diagnosed.

## What each rule gains

The simulator, with six servers whose links carry about 90 pushes a second, or 67 after a power loss. 100 workers have 4 pending pushes. One seed, before the rule of one push in flight existed.

| Variant | Each second after the power loss |
|---|---|
| Announcements alone (160 workers, and links for 63) | 2, 3, 2, 3, 3, 3; and 8 before the fault |
| With the next two rules | 19, 58, 67, 67, 67, 66 |
| A push may start with a full window | 12, 24, 55, 45, 58, 55 |
| A head ignores the payloads on their way | 15, 30, 69, 67, 66, 67 |

With 64 workers and queues of 20 fragments, the rule of one push in flight raised the last rate after a power loss from 21 to 67. Without announcements but with all other rules, 32 workers complete 66 instead of 90 without a fault,
and 23 instead of 49 in the 2 s after the power loss.

## What failed

- **Announcements alone** reached an eighth of the capacity. The disagreements about the order cost more than the bandwidth.
- **A graded reserve,** which admits a late push while the older ones hold less than what is free, gained nothing: 19, 58, 67 against 15, 67, 66.
- **Announcing for only 2 s after a deferral.** A fragment then waited longer among the payloads, and its worker sent the next one unannounced. The rate fell to 25 a second on a busy machine.
- **Counting every older payload on its way** let slow pipelining workers delay another's push by 113 ms. A worker's oldest push now ignores the pipelined ones.
- **Start times that ended inside a pipeline** are [an older bug](bugs/later-push-precedes-its-predecessor.md), which the 5 s made frequent.

## What stands in the way

With 4 to 16 pipelining workers, the queues fill but do not stay full, and the simulator completes 45 to 100% of the capacity in periods of 2 s, with single periods below 20%.
The cause of most of it is the lower limit of pipelined pushes: without it, the same runs reach 89 to 91 a second before the fault instead of 62 to 69. That limit protects others from a slow worker, so it stays.
Charging it only with the pipelined bytes, instead of all, would probably serve both. That was not built.

A model-run check found that workers behind one slow link still starve a healthy one on nearly full servers of 200 MB. With 32 clients that push 12 MB over 200 Mbit/s, its push of 1 MB waits over 40 s, with or without announcements, and 3 to 4 s in 0.4.0.
With 200 clients and small pushes it waits about 2 s, against 0.04 s. The likely cause is the order by age, which includes the discarded fragments of the slow workers.
[A patch](patches/reservations-yield-to-payloads.patch) in which reservations displace no payload, and hold one up for only 100 ms, gave 15 and 35 s, and about 3 s for the small pushes. It was rejected.
