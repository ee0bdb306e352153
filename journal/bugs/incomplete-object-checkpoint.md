# Checkpoints with missing objects counted as saved

**Found by** an independent, model-run check of the backup tools, and an independent, model-run review against outside systems.

**Symptom.** Periodic checkpoints lacked objects, and expired the intact ones: with one server on another endpoint, after a PUT that was answered by 200 with an
error, and after one `100 Continue`. Two exports to one prefix both succeeded. Checkpoints failed on unequal parts, and on two dead pooled connections.

**Cause.** Nothing listed the objects. The HTTP clients took an interim response as final, writes were unconditional, a part ended after any append, and idle
connections had no maximum age.

**Fix.** A server writes a manifest only after it has listed all its objects. That runs in the task and not in the coordinator, whose 5 s would not cover
the retries of a throttled store. `read_final_response` serves S3 and etcd. Every write has `If-None-Match: *`. Parts have exactly 5 MiB up to 40 GiB.
A connection is reused for 15 s, and a timeout empties the pool. An export syncs the descriptors through which it wrote.

**Tests.** `cluster/test_store_responses.py`. The export's sync has none, because it needs a disk that fails once.

**Cost.** One listing per server and checkpoint. Beyond 32 shards, each write of an export syncs.
