# A stopped server counted as a range's third crash

- **Found by** the simulator: seed 60115187 on 2adff01.
- **Symptom.** A range stayed reported as lost after only two crashes, so calls failed with `kDataLoss` instead of waiting for the synced files. No data was lost.
- **Cause.** A former joiner got a false crash verdict, which the range added to `crash_count` when it ceased to list that server. The server then stopped
  unheard. The next process on its directory corrected the verdict to a stop, but only a withdrawn verdict reset the counts.
- **Fix.** Both corrections reset them.
- **Cost.** As after a withdrawal, the true crashes of servers that a range no longer lists are forgotten too. It may then wait instead of serving from one server.
- **Test.** `MapDecisionTest.AForgottenServerIsNoThirdCrashAndIsUncountedIfItHasStopped`.
