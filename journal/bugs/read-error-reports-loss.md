# Transient read errors reported a saved model as lost

- **Found by** an independent, model-run check of replication. After `chainps stop` with memory durability, all snapshots were
  unreadable for the first 3 s of the restart. Every range was reported lost until the servers were stopped and started again.
- **Cause.** A rebuild target reports an I/O error like corruption, and the managers never use a failed input of a live process again.
- **Attempt.** The target reported a new phase and retried every second, and the managers gave up on it only if another rebuild was
  possible. Its simulator scenario, with two or three unreadable directories, timed out before the repair with seed 2. The cause was not
  found, so the change was not kept.
- **Fix.** `LogReader` repeats a read that fails with an I/O error for 30 s, with a new descriptor. The protocol does not change: to the managers, the rebuild is only
  slow. A missing file or a wrong checksum still fails at once.
- **Why bounded.** A bad sector would otherwise block a range whose other members have intact files. It now delays their use by 30 s, and errors on all three
  directories may last about 90 s before the range is reported lost.
- **Test.** `test_saved_model_is_used_once_its_files_are_readable_again`.
