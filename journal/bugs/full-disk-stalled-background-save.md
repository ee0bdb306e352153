# One full disk blocked all pushes of a cluster with a background save

**Found by** an independent, model-run check of the operator's tools.

**Symptom.** Another program filled the disk of one of four servers. No push was acknowledged until space was freed, and `status` said healthy.

**Cause.** Pushes wait for a background snapshot, and no write error evicts a server whose ranges do not sync.

**Fix.** A repeated write error discards that server's background snapshots, whose space returns to its reserve. They start again after 30 s or more, once the disk has room. Meanwhile `status` reports the late save.

**Test.** `test_full_disk_suspends_a_background_save_instead_of_the_pushes`.

**Cost.** Pushes wait a few seconds for the second error. A stop during the suspension can lose the ranges that do not fit in the grace period.
