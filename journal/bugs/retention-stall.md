# Retention stalled periodic checkpoints

Once, after a crash during a checkpoint to S3, no periodic checkpoint started for 80 s. That run was not reproduced, so why its files stayed is unknown.

The code explains the duration. The manager kept its heartbeat during the removal, which holds back the next checkpoint. The removal polled a directory for 10 s, and then
repeated that on every other server, although all see the same objects. It also stopped at the first such directory, so no later checkpoint was removed.

The rule is now that retention delays the next checkpoint by at most 10 s, whatever the cause: it runs on its own thread, one removal at a time. No wait at all would let
checkpoints fill a disk. The removal takes the newest directory first, continues after one whose files stay, and asks another server about objects only if the first fails.

Tests: `BackgroundTaskTest` and `test_an_undeletable_checkpoint_stops_neither_checkpoints_nor_retention`.
