# Four idioms gave wrong values without any fault

**Found by.** An independent, model-run check of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| With DDP around the local layers, clipping by the norm of flattened or concatenated gradients made the replicas diverge | The result was an ordinary tensor with the rank's own gradient | A flat view and a concatenation keep the norms of the average. After a write through the view, the norm is refused. |
| With a manual `all_reduce`, a padding batch trained the local layers again | Only wrapped layers were masked | So are the parameters of the job's objects |
| With `bfloat16=True`, `weight[ids] *= 0.999` stored rounded rows | The index was a lookup through the rounding client | It reads exact rows |
| `state_dict()` of a `Dense` in another thread dropped 15 of 400 buffer updates and 3 of 400 writes | Its pull overwrote changes that were not yet sent | It keeps modified buffers, and excludes in-place operations by the client's lock |

**Cost.** With `bfloat16=True`, `weight[ids]` takes a flush and twice the bytes.

**Tests.** `test_norm_of_flattened_gradients_is_that_of_their_average`, `test_padding_batch_has_no_gradient_in_the_objects_of_the_job`,
`test_edit_of_indexed_rows_is_exact_with_bfloat16`, `test_save_of_a_dense_keeps_the_buffer_update_of_a_concurrent_forward_pass`.
