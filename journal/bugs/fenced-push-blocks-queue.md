# A fenced push blocked the queue of large pushes

- **Found by** a model-run review, as a lead, and reproduced in the simulator only.
- **Symptom.** On small disks, two pushes each held one range. A manager sent `FENCE` to abort the younger, and all managers crashed before `RESOLVE`.
  Neither push ended, although connected workers must train without managers. The crash of one of three managers does no harm: the head keeps
  reporting the push, and another manager finishes within 2 s.
- **Cause.** A head staged an older push beside a stalled one only if that was not fenced. The fenced worker did not notice the new ballot, because
  its other fragments waited in a queue.
- **Fix.** A fenced push yields too, after 10 s instead of 5 s.
- **Cost.** While a recovery waits that long for an unavailable range, another range may hold a second large push.
- **Test.** `Session.ManagersThatCrashAfterAFenceDoNotBlockTheQueueOfLargePushes`.
