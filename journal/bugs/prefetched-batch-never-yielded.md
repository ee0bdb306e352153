# `prefetch=` received batches that were never yielded

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A program that kept its prefetched pulls in a deque got another batch's rows after each rotation, takeover or rollback.
- **Cause.** The cursor dropped its buffered batch when the lease ended.
- **Fix.** A queue's iterator yields that batch, with `is_repeat` set and its pushes skipped.
- **Tests.** `test_each_prefetched_batch_is_yielded_after_a_takeover`, `test_calls_of_a_queue_follow_a_rollback_in_its_loop`.
- **Cost.** One batch is computed in vain at each such event.
- **Jobs.** A job's stream yields that batch as padding, so its local layers do not train on it (`test_each_prefetched_batch_is_yielded_after_its_lease_has_ended`).
