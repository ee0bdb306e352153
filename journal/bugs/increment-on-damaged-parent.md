# An increment on a damaged parent was saved, but could not be restored

**Found by** an independent, model-run check of checkpoints.

**Cause.** Before an increment, the servers only listed the files of its ancestors.

**Fix.** They verify the checksums, each a part of the files, with the request that a handover uses. A manual increment verifies all ancestors and fails if one is damaged.
A periodic one verifies its parent, and is written whole if that fails.

**Tests.** `test_increment_on_a_damaged_ancestor_is_refused` and `test_periodic_checkpoint_on_a_damaged_parent_is_whole`.

**Cost.** A manual increment reads its chain, and each periodic checkpoint is read once. Neither was timed. To read the chain before every periodic increment would cost about as much as a
whole checkpoint, so damage that strikes an earlier ancestor later still spoils the increments up to the next whole one.
