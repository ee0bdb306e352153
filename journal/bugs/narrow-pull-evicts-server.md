# A large pull of narrow rows evicted its server

- **Found by** `LargeCallTest.ALargePushOfNarrowRowsEvictsNobody`, which failed in 1 of 12 runs on an idle machine. I had blamed an earlier failure on load.
- **Cause.** A pull's window was 16 MiB of replies, which is 4 million rows of one float. A profile showed a server looking rows up for 200 ms without a
  socket call. After its eviction the retries did the same to the next member. The push, which I suspected first, was not involved.
- **Fix.** The window also holds at most 524,288 rows. Rows of 32 bytes or more are not affected.
- **Result.** Before, 2 of 8 concurrent runs logged a thread that was over 100 ms late. After, none of 16 did, and the runs took as long.
- **Remaining limit.** The bound is per call. A server does not limit the lookups of one iteration over many clients.
