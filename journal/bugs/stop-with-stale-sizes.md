# A stop right after a large push overfilled other servers' disks

- **Found by** CI, in which `test_removal_needs_no_accepted_loss_for_a_rebuilt_range` failed once. With up to 40 ms between the signals it failed in 2 of 40 runs.
- **Symptom.** Six servers got SIGINT just after the model was assigned. The ranges of the first were repaired onto the others, which could not save them and never exited.
- **Cause.** The managers estimated the size of a range from heartbeats. Those are up to 50 ms old, and omit staged fragments and unapplied entries. Once one repair
  had overfilled a server, its other ranges were repaired whatever the space.
- **Fix.** A `StopNotice` carries the size of its process's replicas, with their pending pushes. The message that causes the repair thus counts every acknowledged push.
  That size is a lower bound of the estimate until every running member has sent a heartbeat at least 1 s after it. A first version also waited
  for stopped members. An independent, model-run check of it saw repairs wait for good in 3 of 15 runs; `SaveLimitsTest` covers that.
- **Rejected.** A last heartbeat before the notice would still omit staged rows, and the threads' connections are not ordered. A joiner cannot drop a replica at its
  stop, because the finished repair has made the stopped server's files obsolete.
- **Cost.** The notice has 16 more bytes. On tight disks, large pending pushes may delay a repair by 1 s. No stored format changed.
- **Tests.** `test_repair_after_a_stop_counts_the_rows_that_no_heartbeat_has_reported` failed 12 of 12 runs before the fix, and passed 80 of 80 after it.
  The two removal tests passed 80 of 80 with up to 60 ms between the signals and the default failure timeout.
  The tests of that file now set `min_failure_timeout_ms = 500`: at a load average
  of 80 on 32 cores, running servers were evicted, and a repair after an eviction ignores the space by design.
