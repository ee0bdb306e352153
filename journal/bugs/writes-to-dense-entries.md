# Writes to the state entries of a Dense were misclassified

**Found by** an independent, model-run check of the clients.

**Symptoms.** `torch.distributed.checkpoint.load` inside `keep_server_rows()` erased ten acknowledged pushes of another worker. A moving
average after `torch.save`, and `nn.init` after a load, were refused as loads.

**Cause.** The entries share the parameters' memory, so a write was classified only by whether a state had ever been taken.

**Fix.** Inside `keep_server_rows()` the entries are copies. Elsewhere they have their own version counter, and only a write that advances it is a load.

**Tests.** `test_in_place_load_that_keeps_the_server_rows_does_not_change_a_dense` and `test_write_to_a_dense_parameter_after_a_save_is_no_load`.
