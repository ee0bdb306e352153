# Leads on the control plane

Model-run reviews left these without a script.

| Lead | Outcome | Evidence |
|---|---|---|
| The choice of joiners ignores known cuts | Fixed | [bugs/isolated-spares.md](bugs/isolated-spares.md) |
| Two servers that crash around a restart of most etcd members, and return empty, leave the map unconfirmed | Fixed | [It needs a process in between](bugs/dead-successor-hides-empty-return.md). Without one, 3,000 drawn timings passed; `StoreRestart.NeedsNoOperatorIfTwoServersCrashAtAnyTimeAroundItAndReturnEmpty` keeps 60. |
| A server is evicted too early during an orderly stop | Ruled out by reading | A draining server sends heartbeats. Its first stop notice, which evicts it, follows the end of that thread's roles, so a later eviction would only prolong the stall. |
| The simulator checks no progress under a cut that begins during a repair | Ruled out | `CutDuringRepair.StopsNoTrainingWhileItLasts` limits every call to 2 s during a cut of 8 s, after one or two crashes. Random seeds check progress only once the faults have ended. |
