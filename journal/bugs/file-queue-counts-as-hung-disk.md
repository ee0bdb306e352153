# A queue of file operations counts as a hung disk

- **Found by** an independent, model-run check of the operator's tools.
- **Symptom.** With 256 ranges, disk durability, syncs of 30 ms and a limit of 1,024 descriptors, a restarted server was evicted three times because "an
  operation on its data directory takes 1443 ms". The repair took 16 s instead of 1.5 s. With syncs of 50 ms, a high limit does not help. No value is wrong.
- **Cause.** `TimedFileSystem` includes the wait for a file thread, and [a low limit leaves few threads](file-threads-exhaust-descriptors.md), down to two.
- **Rejected.** Restarting the measurement at each completion would hide a slow disk with concurrent syncs. Reporting only the time on a file thread would make
  `has_short_queues` miss the queue, so the server would be evicted for an unexplained stall instead.
- **Fix.** A heartbeat reports both durations, and only `describe_disk_fault` omits the wait for a thread. The time of one job alone would hide a disk
  with little bandwidth, whose syncs wait behind appends, so `FileJobPool` counts the earlier jobs of the same path too.
- **Test.** `test_queue_of_file_operations_evicts_no_server`.
