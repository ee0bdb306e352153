# One crash during large pushes evicted the live servers

Found by an independent, model-run stress check. With 1.1 GiB staged, a crash evicted one live server after another, stalled calls
for up to 16 s, and took the survivors to 3.5 times their memory.

**Cause.** Each new epoch copied all staged fragments into the joiner's stream in one loop iteration, so the tail missed its
heartbeats. The copies of abandoned epochs stayed queued. Snapshots, checkpoints and splits had the same loop.

**Fix.** A stream references the fragments, and copies each when its window or its disk has room. It sends entries at once, so
pushes are acknowledged meanwhile, but lets the reader apply none before the last fragment. Each byte of entries earns a byte of
fragments, which bounds what the reader retains. The parts of a split share the fragments, and select their rows on use.

In six runs of the reproduction, on a machine with a load of 70 to 120 on 32 cores, the longest small push took 0.9 to 2.2 s. Three
runs evicted one live server, and none a second. The survivors peaked at 1.2 to 3.0 GiB.

At first each part of a split reserved memory for all rows of a shared fragment, and an independent, model-run check had nearly empty
servers refuse pushes. A part now reserves only its own.

**Cost.** Rows are copied only after the fragments.
An epoch change still copies a range's retained entries, at most 64 MiB, and `verify` hashes all fragments at once.

**Tests.** `StagedFragmentsTest`, `RangeWriter.WritesStagedFragmentsInSteps` and `SplitRange`.
