# Retention deleted pinned checkpoints, needed ancestors and backups

**Found by** an independent, model-run check of the backup tools, and one of a user's workflow.

**Symptom.** Retention deleted a checkpoint that was pinned by a path with `..` or a link, one whose pin a rollback of etcd had undone, the parent of a
restored copy of an increment, and a backup that was moved back to an expired path. A server that returned after 30 checkpoints kept its expired files.

**Cause.** The catalog identified a checkpoint by the spelling of its path, entered a restored one without its parent, had the only record of a
pin, and repeated the last 30 removals, whether or not they had succeeded.

**Fix.** Pins and parents follow ids. A restore lists the whole chain. A pin is also a file in each periodic checkpoint that it needs. One function removes
checkpoints, and checks the pins and the id first. An expired entry remains exactly until its holders have removed their files. See [the design](../checkpoint-ownership.md).

**Tests.** `cluster/test_checkpoint_retention.py` and `unit/checkpoint/catalog_test.cc`.

**Cost.** One more listing per server and removal, and one etcd write per pass. Finished removals are no longer repeated 30 times.
