# Buffers of a Dense were updated twice, or stayed old

**Found by** an independent, model-run check of the clients.

**Symptoms.** After a kill in batch 15 of 20, a counter that the loop updated outside `Dense.forward` was 35. After `sync()`, the inner
module still had its old buffers.

**Causes.** The job skipped the repeated writes, but the local buffer kept them, and the first new batch assigned it. The use of a buffer
cannot trigger a pull.

**Fix.** A skipped write restores the local buffer, and `sync()` pulls the buffers. That costs one pull per `Dense` with buffers.

**Tests.** `test_repeated_batches_do_not_repeat_buffer_updates_outside_the_forward_pass` and `test_sync_updates_the_buffers_of_the_inner_module`.
