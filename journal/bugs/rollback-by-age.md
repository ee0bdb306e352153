# A rollback by age chose the wrong checkpoint

**Found by** an independent, model-run check of the backup tools, and an independent, model-run tester of the operator's tools.

**Symptom.** `--to 8s` kept pushes that were 3 s old, restored whatever had been moved to the listed path, and denied the ancestors of a checkpoint that had once been undone.

**Cause.** A checkpoint was dated at the start of its scan, the command passed on only a path, and an undone target had no known ancestors.

**Fix.** The time is that of the cut, and the selection allows for its rounding. The restore checks the entry's id. Earlier checkpoints of the same cluster id are ancestors.

**Tests.** `test_slow_checkpoint_is_dated_at_its_cut`, `test_rollback_by_age_refuses_another_checkpoint_at_the_listed_path` and `AReturnToAnUndoneCheckpointKeepsItsAncestors`.

**Cost.** None.
