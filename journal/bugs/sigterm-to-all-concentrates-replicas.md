# SIGTERM to all servers moved the whole model to three of them

- **Found by** an independent, model-run check of replication.
- **Symptom.** Twelve servers with 16 replicas each got SIGTERM at once. Three ended up with 45 to 55, which did not fit on disks of 1.5 times the documented size.
  The scheduler's SIGKILL then lost 25 of 64 ranges.
- **Cause.** The first nine drains were accepted, and their moves began before the last three were refused.
- **Fix.** No planned move starts for 1 s after a stopping server has begun to drain without a spare. By then the last requests have been refused, those servers
  have left the service, and the others give up their drains too.
- **That alone failed** on a loaded machine. The requests of a few servers were answered up to a second late, and the repairs of the others' ranges filled them.
  A server with a signal therefore also ends its drain as soon as its own map shows that the managers must refuse it. The first version did so at
  any new range. An independent, model-run check then stopped 6 of 12 servers and both spares: each early stop caused more, until whole chains had stopped.
- **Regression.** An independent, model-run check stopped 17 of 22 servers 0.8 s apart. Each signal renewed the delay, so the drains timed out and ranges waited
  for retired servers. Overlapping drains are now delayed by 2 s in all: `Resize.ASeriesOfStoppingServersDoesNotHoldUpTheFirstDrain`.
- **Rejected.** A check of the receivers' free disk space: a repair after a refused drain moves the same replicas.
- **Cost.** Each such drain takes 1 s longer.
- **Not covered.** Signals that take over 2 s in all look like a scale-down. With 12 servers 0.3 or 0.5 s apart on those disks, SIGKILL still lost ranges in
  three of three runs. SIGINTs 0.3 s apart do the same through repairs, as before this change. [A later fix](repairs-ignore-disk-space.md) covers both.
- **Tests.** `test_server_gives_up_an_impossible_drain_before_a_manager_answers`, `test_new_range_does_not_end_a_drain_that_has_enough_targets`, and
  `Resize.ServersThatStopTogetherMoveNoRange`, which fails with the seeded bug `stop_drain_moves_at_once`.
