# Checkpoints and other programs took the space of the save

**Found by** independent, model-run checks of stops and of the documented limits.

**Symptom.** Ten manual checkpoints at 40% of the memory limit, and then growth to 90%: `status` was healthy, every save failed with ENOSPC, and the
model was lost. A program that filled the disks had the same effect.

**Cause.** The disk bounded the memory only by an estimate from the server's start, which never fell.

**Fix.** A server holds the space of its save in a preallocated file, `save.reserve`, which it resizes twice a second and removes just before the save. New
rows are admitted only into space that it holds or can get. So are the copies of a drain: at first they were not, and a check lost ranges that had moved to full disks. Repairs ignore that bound, because a full disk must not stop them. A server that thus holds
more than it can save makes `status` unhealthy, with the missing bytes.

The first snapshot of a synced epoch takes its part of the reserve just before it is written; waiting for the next resize made it fail on tight disks.

An unlinked file would need no clean-up, but a restarted server could not count the reserves of its neighbours on one file system as the cluster's own, and would get a lower limit.
Releasing the file step by step would not help against a program that writes all the time, since it could take each step.

**Tests.** `cluster/test_interrupted_save.py`.

**Cost.** With memory durability, the data directory always takes about 1.06 times the size of the rows. On a tmpfs that is memory. No cost per push.

**What remains.** A program that fills the disk during the save itself, or on a file system without `fallocate`.
