# A rank's small pull waited for the whole of another rank's large one

- **Found by** an independent, model-run check of speed.
- **Symptom.** While rank 0 of a shared session pulled 300 MB of a table over 400 Mbit/s, a pull of 10 rows by rank 1 took 6.4 s, against 1.1 s with release 0.4.0.
- **Cause.** The host started every pull as an asynchronous one, so `PullOrder` ordered those of all ranks.
- **Fix.** A request says whether its call blocks, and a merged pull does if all its calls do.
- **Test.** `PullOrderTest` covers blocking pulls. The delay itself needs a shaped link, and has no test.
- **Cost.** None. A large asynchronous pull still delays the other ranks' pulls of its table.
