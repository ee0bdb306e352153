# The ranks exchanged gradients at the end of a nested backward pass

- **Found by:** an independent, model-run check of the clients.
- **Symptom:** With the loss in an attribute of the module and a layer in `checkpoint(use_reentrant=True)`, a model inside
  `DistributedDataParallel` pushed the sum of the ranks' row gradients instead of their average.
- **Cause:** The first local gradient scheduled the exchange for the end of its own, nested pass, which precedes the embedding's gradient.
- **Fix:** A pass that ends inside an autograd node defers the exchange to the pass of that node.
- **Cost:** None, but it uses the private `torch._C._current_autograd_node`.
- **Test:** `test_gradients_are_averaged_after_the_outermost_backward_pass`
