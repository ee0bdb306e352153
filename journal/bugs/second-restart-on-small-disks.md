# Without periodic checkpoints, the second restart of a model near its disk limit stalls (open)

**Found by** an independent, model-run check of stops.

**Cause.** With `checkpoint_interval = 0` the disk limit is twice the rows. The checkpoint after the first restart takes the second half, which the next restart needs for its new snapshots.

| Option | Why not |
|---|---|
| Allow for that checkpoint in the limit | Built and undone. It lowers the limit of running clusters by over half, so a rolling upgrade could not copy their replicas back. |
| Refuse the checkpoint if it leaves too little | The ranges would sync every push from the first restart on, and `down` would fail. |
| Delete the earlier checkpoint when the pushes stall | It gives up the only copy beside the servers' files without asking. |

Nothing is lost, and `status` names the full disk. The directory of an earlier release on a disk of under twice its size stalls alike.

**Tests**, expected to fail: `test_training_continues_after_two_restarts_without_periodic_checkpoints`, `test_training_continues_after_a_restart_on_disks_for_one_save`.
