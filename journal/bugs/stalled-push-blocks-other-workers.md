# One stalled push blocked the other workers

**Found by** an independent, model-run check of the core.

**Symptom.** There were three forms:

- A worker lost all members of one range, but reached the other servers. Other workers' `sync()`, checkpoints and large pushes hung for as long as the cut lasted.
- With all managers down, a worker died in a large push, and every other large push timed out.
- After the loss of a range, large pushes to the surviving ranges timed out.

**Cause.** The first worker's heartbeats kept its staged fragments alive without a limit. In the other two, only an older push could take the turn from a stalled one, and the stalled one was the oldest.

**Fix.** A client whose push has stalled for 4 s, and to which all members of a range are silent, says so in its heartbeats. A head reports it once others wait for its fragments, and a manager resolves the push.
Without a manager, any waiting push takes the turn after 5 s, or after 10 s if a recovery has begun, as long as the stalled ones leave memory for it.

A timeout at the head alone was rejected. A head cannot tell a cut from a push that advances slowly on another range, and would abort that push in every attempt.

**Not covered.** A worker that advances on a very slow link still has the turn for its whole transfer to that range. A client of 0.4 does not report a cut.

**Tests.** `Overload.AWorkerThatIsCutOffFromOneRangeHoldsUpNoOther` and `Overload.ADeadWorkerBlocksNoLargePushWithoutManagers`, each with a seeded bug.
