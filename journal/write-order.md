# The order of overwrites and pushes

A push is acknowledged when all its fragments are staged, and each range applies it when the commit arrives. That saves a round trip, and
the order of gradients from different workers is arbitrary anyway. An assignment or deletion [went wrong in both directions](bugs/writes-out-of-real-time-order.md):
it was applied after later pushes, and before earlier ones.

## Options

| Option | Result |
|---|---|
| Apply each range's fragments in the order of staging | Not built. One worker's missing commit would hold up all gradients. |
| Stage the write, and hold its commit until a barrier has passed | Not built. It overlaps two round trips, but a recovery commits any fully staged push, and so would skip the barrier. |
| `sync()` before and `flush()` after, in each client | Not built. It would be written once for each binding and for shared sessions, and would miss asynchronous calls. |
| In the session: a barrier on the write's ranges, the staging, and a confirmed commit | Built first. It needs only operations of protocol version 4. |
| The same, with a barrier that names the tables | Chosen, from active version 5 on. |

The first version was a regression, which two independent, model-run checks found within 20 minutes. A `Dense` with BatchNorm assigns its buffers in every step, so
every step waited for all staged fragments: 7 s behind a worker on a slow link, and without end behind one that was cut off from a range. The barrier now
waits only for fragments of the written tables. It also skips those of other ordered writes, because these are not acknowledged before they are applied. Buffers
receive no gradients, so their barrier passes at once. The longest step behind the slow worker then took 0.33 s, on a machine with a load average above 100.

The tables of queues and jobs are exempt, by their names. Their positions travel with every push, and leases and fences order their writers.

## Cost

Three servers of one thread, 12 ranges, on one machine of 32 cores with a load average of about 140. Two alternating runs each, so differences below a factor of
about 1.3 are noise. Calls have 256 rows of 16 values, and show the median of 200.

| | 0.4.0 | Ordered |
|---|---:|---:|
| `push` | 0.62, 0.57 ms | 0.65, 0.46 ms |
| `assign`, idle cluster | 0.67, 0.45 ms | 1.34, 1.08 ms |
| `assign` and `flush`, while 4 workers train another table | 4.7, 5.9 ms | 3.4, 5.0 ms |
| `assign`, while 4 workers train that table | 2.6, 3.5 ms | 11.7, 11.6 ms |
| `import` of 256 MB | 1.91, 2.25 s | 2.24, 2.40 s |
| `load_state_dict` of 128 MB | 3.52, 3.64 s | 4.20, 3.07 s |

A barrier that finds a staged fragment polls again after 5 ms, which is most of the fourth row. Asynchronous writes share their barriers.
