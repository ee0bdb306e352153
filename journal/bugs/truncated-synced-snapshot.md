# One truncated snapshot of a synced epoch made a recoverable range lost

- **Found by** an independent, model-run check of replication. With memory durability, one server paused and the other two
  synced and crashed. One had finished its snapshots, which were then truncated; the other had only its complete logs. 26 to 28 of
  32 ranges were reported lost, although the paused replica and those logs had every push.
- **Cause.** The rebuild replayed both logs, and failed at the record with which the first continues in its snapshot. The target
  reports that failure, so the managers discarded its intact replica.
- **Failed attempt (4f9a512, reverted).** The target skips the rest of such a log if another source has a log of the same epochs. That is the rule for an empty
  directory: one is known to be faulty, so the other decides, and the result must still reach the last applied index that the managers
  know. The rebuild fails if every log continues in a missing snapshot.
- **Why it failed.** An independent, model-run check of the disk changes also truncated the other log, or made its directory old, and
  restarted the managers. The rebuild trusted the short log and served old rows in 3 of 3 runs, where it had reported a loss. That
  takes two faulty directories, but nothing proves that the other log is complete. An index in the first log's last record would be
  only a lower bound, because later entries are in the truncated snapshot.
- **Rejected.** The survey could report the directory as unusable. It would read every log twice, and discard the complete logs of its other epochs.
- **Fix.** The target skips the log as in that attempt, but then holds the result back. The range waits instead of being reported lost, and `status`
  prints the `chainps remove --accept-data-loss` command for the process that wrote the damaged files. The rebuild ends once the map lists that
  process as removed. So old rows are served only with two faulty directories and an operator's consent. It adds one field to the replica report.
- **Tests.** `SyncedEpoch.TheCompleteLogOfOneMemberReplacesTheTruncatedSnapshotOfTheOther` checks the wait, and every push after the removal.
  `TheRangeIsReportedLostIfBothSnapshotsAreTruncated` must keep passing.
