# Writes under DistributedDataParallel lost another rank's values

**Found by.** Reading, except the timeout, which an independent, model-run check of the clients found.

| Symptom | Cause | Fix |
|---|---|---|
| Ranks wrote different masks or values to the same rows of a `weight`. Only rank 0's took effect. | The ranks compared only rows and integer indices | They compare the operator and all operands, and refuse a difference before any change |
| With DDP around the local layers, `weight.copy_(f(weight))` after `step()` erased a slower rank's push | Only the write waited for the ranks, and not the read | A read waits for the ranks' pushes, as `state_dict()` did. Both now wait for anonymous ranks too. The first version also waited for other clients' gradients that were never pushed, and timed out. |
| A `PushTimeoutError` in a common step deadlocked the ranks | One rank left between two barriers | It waits for the push, for up to the client's timeout. Releasing the others would let their `last_step` count a step that rank 0 has not applied. |

A write to a `Dense` is no collective call, so the next common backward pass compares the writes, and raises on all ranks. Each rank reports a checksum of the old values and two random projections of the change.
Changes within 1% count as equal. Writes to unequal old values, writes of rank 0 alone, and those followed by a broadcast or load are not compared.

**Cost.** A checksum of each operand. The first read of a `weight` after a step takes a listing and a `sync`. Operands that differ in their last bits, or
by the pushes of independent workers, are refused too, and must be broadcast.

**Tests.** `tests/python/test_torch_distributed.py`: `test_different_writes_of_the_ranks_*`, `test_read_of_a_weight_after_a_step_*`,
`test_timeout_of_one_rank_*`, `test_dense_has_the_writes_of_the_first_rank`.
