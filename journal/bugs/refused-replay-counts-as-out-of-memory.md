# A refused replay log counted as "out of memory", and delayed a repair by 30 s

- **Found by** an independent, model-run check of the limits, once, in a run with repeated pauses and disk durability.
- **Symptom.** Two ranges kept two members for 30 s, while `status` advised adding a server. The joiner had enough memory.
- **Cause.** The joiner had unloaded its former replica, so it refused the tail's replay log, and it asked for a new epoch with the phase of an abandoned copy.
  The managers double their backoff for each such report, and never reset it.
- **Fix.** The tail now reports the refused stream as broken, and keeps sending entries until the next epoch copies the rows. A joiner of an older tail reports as before.
  A complete copy resets the backoff.
- **Tests.** `CatchUp.ARefusedReplayIsFollowedByACopyWithoutABackoff` and `FailureDetectorTest.ACompleteCopyResetsTheBackoffOfAbandonedCopies`.
- **Cost.** None.
