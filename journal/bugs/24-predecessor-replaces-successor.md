# A live server got the verdict "a new process has its data directory"

**Found by** the simulator (seed 4211798314 on 1d4b4fb).

**Cause.** Any other heard process on the same disk counted as the newer one, and the predecessor's heartbeats arrived 759 ms late.

**Fix.** The other process must have adopted a map that lists the server, which a predecessor cannot have.

**Test.** `Verdict.LateHeartbeatsOfAnEarlierProcessOnItsDiskAreNoEvidence`.
