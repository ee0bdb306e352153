# An interrupted rollback forgot a queue's later shards

- **Found by** the developer of the first fix, by reading.
- **Symptom.** The managers finished the restore of a killed command, and the queues had only the checkpoint's shards.
- **Cause.** The lists were only in the command's memory.
- **Fix.** The command stores them in etcd before it replaces the cluster. It adds them afterwards, or the managers do 2 s later. A repeated command takes them over.
- **Test.** `test_queue_keeps_its_later_shards_if_the_rollback_is_killed`.
- **Cost.** etcd holds the names of all shards during a restore. Managers of 0.4.0 ignore the record.
- **Found in the fix** by an independent, model-run check of it. With 800,000 shards the record exceeded etcd's limits, and the retries filled its database. Above 4 MiB the lists now stay in the command's memory, with the former notice (`test_rollback_keeps_a_long_list_of_shards_out_of_etcd`).
