# Two crashes of full, overloaded servers got the survivors killed for memory

**Found by** a model-run load test, with the kill for memory emulated at 2 GiB.

**Symptom.** Six servers have rows at 98% of their limit, and 32 pipelining workers saturate their links. Two crash. Within seconds the survivors pass their ceiling, and ranges are lost.

**Cause.** The copies for sole members take the rows to 112.5% of the limit. The account then lowers the queues' shares, but the blocks that they free stay cached: 210 MiB remained beside 1,840 MiB of rows and pages.

**Fix.** The queues' shares exclude the margin of copies from the start.

**Result.** No kill, with peaks of 2,014 MiB for 32 workers and 2,032 MiB for 320, in one run each. That margin is thin, and the cached blocks of one very large push are still not counted. There is no regression test.

**Cost.** On a full server the queues hold under half as much. The rates in [announcements](../fragment-announcements.md) predate this. One later run with 32 workers had 56 pushes a second instead of 69, but on a machine at a load average near 190.
