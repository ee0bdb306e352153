# After a partial load, nn.init erased the training at each restart

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A program updated `model.state_dict()` with a pretrained tower, loaded it, and initialized its embedding. A restart kept 10 of 50 batches.
- **Cause.** The load changed no row, but ended the initialization, so the write was an edit.
- **Fix.** A module's own unchanged entry keeps the phase. Other equal entries still end it, because an edit after the load of a checkpoint must take effect.
- **Cost.** `state_dict()` counts as a forward pass for a `Dense`, so the restart's write raises `ConflictError` unless it follows `resume`.
- **Test.** `test_partial_load_does_not_end_the_initialization`.
- **Regressions.** A second check found two. At the first start, a rank took another's `nn.init` of a `Dense` for training, and raised. With several ranks, the load of an untrained `Dense`
  therefore ends the initialization again (`test_ranks_initialize_a_dense_once_after_a_partial_load`). A deliberate edit of trained rows after a partial load is ignored, as it is without the load.
  That remains, because erasing the training was worse (`test_edit_of_trained_rows_after_a_partial_load_is_applied_or_refused` is an expected failure).
