# Each restart of a degraded cluster kept another copy of every replica

**Found by** an independent, model-run check of recovery.

**Symptom.** With one of three servers down, repeated restarts of the others filled their disks until nothing recovered.

**Cause.** The files of earlier processes were kept until the range had three members again.

**Fix.** A server removes them once it is one of at least two members, and has its own durable replica and the map on that disk.
This also covers the snapshots of synced epochs and of stops.

**Test.** `OldDisk.RestartsOfTwoServersKeepOneCopyOfTheirFiles`.
