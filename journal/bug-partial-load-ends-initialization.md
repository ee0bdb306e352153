# After a partial load, nn.init erased the training at each restart

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A program updated `model.state_dict()` with a pretrained tower, loaded it, and initialized its embedding. A restart kept 10 of 50 batches.
- **Cause.** The load changed no row, but ended the initialization, so the write was an edit.
- **Fix.** A module's own unchanged entry keeps the phase. Other equal entries still end it, because an edit after the load of a checkpoint must take effect.
- **Cost.** `state_dict()` counts as a forward pass for a `Dense`, so the restart's write raises `ConflictError` unless it follows `resume`.
- **Test.** `test_partial_load_does_not_end_the_initialization`.
