# DDP missed a backward pass that bypassed the outputs

**Found by.** An independent, model-run check of the clients.

**Symptom.** If the wrapped module returned a nested distribution, or kept its loss in an attribute, each rank pushed its undivided gradient.

**Cause.** Only hooks on the output tensors scheduled the exchange, and the search for those found none.

**Fix.** After a synchronized forward pass, the gradient of any wrapped parameter schedules it too.

**Cost.** One Python hook per wrapped parameter and backward pass, which was not timed.

**Test.** `tests/python/test_torch_distributed.py`: `test_backward_pass_that_bypasses_the_outputs_averages_the_row_gradients`.
