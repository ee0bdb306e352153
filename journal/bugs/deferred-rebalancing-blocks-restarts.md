# An overload held up rolling restarts and the repair of checkpoint copies

- **Found by** an independent, model-run check of the limits, by reading.
- **Symptom.** After servers have left without a spare, an overload defers the rebalancing for up to 5 minutes. `local rolling-restart` waited for it and gave up after 60 s, and checkpoints kept too few copies meanwhile.
- **Cause.** Both waited for `is_settled`, which includes even shares, although they only need that no replica is moving.
- **Fix.** Both wait for `has_finished_moves`, which depends on nothing that an overload defers. The `settled` of `status` is unchanged.
- **Test.** `PlacementHistory.MovesFinishWhileAnOverloadDefersRebalancing` builds that map. No test runs the two callers under an overload.
- **Cost.** A rebalancing may begin during a restart or a copy of checkpoint files.
