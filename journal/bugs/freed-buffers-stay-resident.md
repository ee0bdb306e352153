# Freed buffers stayed resident while a repair filled the memory

**Found by** reading, after [two crashes](copies-and-cached-blocks-pass-the-ceiling.md) had left a thin margin.

**Cause.** The account counts the buffers in use. Those of a burst stay resident for 5 to 10 s after it, and copies can take an eighth of the limit sooner.

**Fix.** Before the rows' pool grows into that memory, its thread releases the empty groups of buffers. Beyond the limit it also trims the heap.

**Result.** Two crashes at 98% under overload peaked at 2,007 of 2,048 MiB with 32 workers, against 2,036 without it, and at 2,029 with 320 workers. One run each. The margin is still thin.

**Test.** `PagePoolTest.FreedBuffersAreReleasedBeforeThePoolGrowsIntoTheirMemory`. No test crashes servers at that size, and no run had a very large push before the crashes.

**Cost.** A large push faults its buffers in again while the rows of a nearly full server grow.
