# DistributedDataParallel missed gradients, and repeated writes

**Found by.** An independent, model-run check of the PyTorch connector.

**Symptom.** Rows moved too far after `wrapper.forward(x)`, a reentrant checkpoint or a backward pass in two parts.
Equal writes of the ranks after a load or to a `Dense` were applied once per rank, and `all_reduce` of a weight had no
effect.

**Cause.** The exchange was a forward hook, and covered only gradients that existed when it ran. Only an embedding that
had been through a common backward pass had a single writer.

**Fix.** The exchange follows the wrapper's `_post_forward`. A later gradient is divided too, and its norm is refused.
Between a load and training, each rank edits its own copy and assigns the result. A `Dense` has a single writer.
Collectives that write to a weight are refused.

**Cost.** Each of several ranks keeps a copy of loaded rows until its first push. With DDP around other layers, a step
of a `Dense` waits for all ranks.

**Tests.** `tests/python/test_torch_distributed.py`: `test_every_form_of_a_backward_pass_averages_the_row_gradients`,
`test_equal_writes_of_the_ranks_are_applied_once`, `test_reducing_a_weight_is_refused`.
