# A restarted server became the joiner of its own dead process

**Found by** the simulator (seed 20270657 on 2883887). It was not reproduced on real processes.

**Symptom.** After one crash of a sole member, a range was reported lost although that member's files had returned.

**Cause.** The new process registered before the old one was evicted. Only disk durability kept it from joining that member's epoch.
The rebuilds that read its logs then failed, and their failures also ruled out the logs that a rebuild from the files needed.

**Fix.** With either durability, no process on the data directory of a participant becomes a joiner.

**Test.** `MapDecisionTest.AProcessOnTheDataDirectoryOfAMemberIsNoJoiner`.

**Not covered.** By reading, a failed rebuild still rules out its target's joiner log together with its replica.
