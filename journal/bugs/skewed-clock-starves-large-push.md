# A worker whose clock was ahead starved behind small disks

- **Found by** an independent, model-run review, and reproduced with a worker whose clock was 600 s ahead of those of eight others.
- **Symptom.** Its push of 8 MiB had not completed after a minute. Without the skew it took 0.5 to 0.8 s.
- **Cause.** [Heads that are short of disk space](disk-admission-starves.md) admit large pushes in the order of the start times that the clients state.
- **Fix.** A head tells a client (`kLaterPush`) if it has seen a start time over 100 ms later than that of its push. The client advances the clock
  of its next pushes to that time. No push changes its time, so all heads still agree on the order. The skewed worker now waits as long as the others.
- **Rejected.** An order by arrival differs between heads, so pushes to several ranges would abort each other.
- **Cost.** A new reply code, and at most one small frame per queued fragment.
- **Test.** `Session.AWorkerWhoseClockIsAheadDoesNotStarveBeyondTheDiskLimit`. The simulator's wall clocks were all equal, and now differ by up to 1,000 hours.

An independent, model-run check then found that this moved the starvation. Clients that had advanced their clocks waited 14 to 24 s behind workers that
connected anew for each push, and so never learned the time. A head with a queue now also sends `kLaterPush` for the `FENCE` that opens a session. The test is
`Session.NewClientsStarveNoWorkerWhoseClockIsAhead`.
