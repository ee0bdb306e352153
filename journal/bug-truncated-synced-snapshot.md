# One truncated snapshot of a synced epoch made a recoverable range lost

- **Found by** an independent, model-run check of replication. With memory durability, one server paused and the other two
  synced and crashed. One had finished its snapshots, which were then truncated; the other had only its complete logs. 26 to 28 of
  32 ranges were reported lost, although the paused replica and those logs had every push.
- **Cause.** The rebuild replayed both logs, and failed at the record with which the first continues in its snapshot. The target
  reports that failure, so the managers discarded its intact replica.
- **Fix.** The target skips the rest of such a log if another source has a log of the same epochs. That is the rule for an empty
  directory: one is known to be faulty, so the other decides, and the result must still reach the last applied index that the managers
  know. The rebuild fails if every log continues in a missing snapshot.
- **Rejected.** The survey could report the directory as unusable. It would read every log twice, and discard the complete logs of its other epochs.
- **Cost.** None.
- **Tests.** `SyncedEpoch.TheCompleteLogOfOneMemberReplacesTheTruncatedSnapshotOfTheOther`, and
  `TheRangeIsReportedLostIfBothSnapshotsAreTruncated` for the limit of the rule.
