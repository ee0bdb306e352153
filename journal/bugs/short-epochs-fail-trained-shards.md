# Epochs that ended with `break` marked trained shards as failed

- **Found by** an independent, model-run check of histories.
- **Symptom.** With fewer steps per epoch than `save_interval`, no shard was completed, and the job ended with `ConflictError`.
- **Cause.** Only a save inside an epoch completed shards. Each later epoch took an exhausted one again, and its release counted as an attempt without progress.
- **Fix.** A shard that is exhausted at its saved position is completed at once, and the release of an exhausted shard counts no attempt.
- **Tests.** `test_epochs_that_end_with_break_complete_their_shards`.
- **Cost.** None.
