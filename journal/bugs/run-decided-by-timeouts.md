# `chainps run` discarded state after timeouts, and continued from old state

**Found by** independent, model-run checks of `chainps run` and of outside systems.

| Symptom | Cause | Fix |
|---|---|---|
| `--allow-rollback` discarded complete saves after a stall of 20 s. | Any 20 s without progress counted as a loss. | A loss needs a server on every directory, with an idle disk, and a range or a map that waits for other files. Any other stall is a timeout. The task's own pauses do not count. |
| After a suspension, the final checkpoint came before the last pushes. | A task took its own pause for the others' silence. | Silence is measured in the task's own written heartbeats, which a full disk stops too. |
| `--accept-data-loss` served saves that were older than a checkpoint. | Nothing compared them. | Saves whose map precedes that of the latest checkpoint are refused. |
| Every rollback failed once the latest checkpoint was deleted. | It tried no other. | It takes the newest that verifies and that no restore has undone. |
| A requeue on more hosts refused new rows. | The old servers got an equal share of the disk while they still held everything. | A server's share is at least its directory's part of all. |
| A second job replaced the cluster file of a running one. | Only rank 0 held a lock. | Every task holds one. Other users cannot open the lock files. |

**Tests.** `cluster/test_run_interruptions.py`.

**Cost.** A stall that is no loss fails the attempt after 120 s instead of 20 s.
