# A rollback forgot the shards that were added since its checkpoint

- **Found by** an independent, model-run check of the user's workflows.
- **Symptom.** Their training was undone and never repeated, and the queue finished without them. A seal was lost too.
- **Cause.** The list of shards is stored in rows, and a finished shard kept only the hash of its name.
- **Fix.** A finished shard keeps its name. `rollback` and `restore` read the lists just before they replace the cluster, under the catalogs' locks, and afterwards add what the restored queues lack.
- **Tests.** `test_queue_keeps_its_later_shards_and_its_seal`.
- **Cost.** One row of 128 bytes for each 56 bytes of a finished shard's name.
- **Found in the first fix.** It merged the list into the checkpoint of an unrelated cluster, omitted skipped shards, which a sealed queue then refused from every worker, and lost a race with a producer's `seal()`. The list is now restored under one lock, past any seal, and only within one history.
- **Remaining.** The command says when shards must be added again: if the old cluster is unreadable, and if a worker of 0.4.0 deleted their names. [An interrupted command](interrupted-rollback-forgot-shards.md) was fixed later.
- **Rejected.** Keeping the list in a table that survives, as `--skip-data` does, would cost every rollback a temporary checkpoint of the whole model, and would miss the shards added after it.
