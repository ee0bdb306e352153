# On a busy machine, the server with the most work was evicted as slow

- **Found by** occasional failures of `LargeCallTest.TheLargestPushOfNarrowRowsEvictsNobody`. On two cores with four busy loops, 3 of 8 runs failed.
- **Symptom.** Each time the tail was evicted: "it waits for a CPU 74% of the time, and its peers 2%".
- **Cause.** Only the tail reads the rows of a pull. It got 23% of a CPU and waited for the rest, while its peers needed 3%. That was no hot range,
  because a load below 25% of a CPU never counts as one.
- **Fix.** The wait for a CPU is no evidence against a thread that gets over 1.5 times the CPU time of its peers.
- **Tried.** Comparing the waits per unit of CPU time. 1 of 14 runs still failed, because the scheduler prefers nearly idle threads.
- **Result.** 14 of 14 runs passed under the same load.
- **Cost.** A starved server that still gets that much more CPU time than its peers is not replaced.
- **Test.** `SlowServerDetectorTest.EvictsNobodyForCpuWaitWhileItsPeersHaveLessWork`, with the measured figures.
