# A load misread the tied weights of a Dense

**Found by.** An independent, model-run check of the clients.

**Symptom.** A load in `keep_server_rows()`, and so `resume`, rolled a tied weight back on the servers (102 to 1). A load with only the second key was ignored.

**Cause.** The hook knew a tensor by its first name. PyTorch copied the entry of any other name, which counted as a write or an initialization.

**Fix.** Tensors are matched by identity, also in local layers outside the `Dense`.

**Cost.** `chainps.torch` wraps `Module._load_from_state_dict`, because PyTorch has no global hook for a load.

**Tests.** `test_load_that_keeps_the_server_rows_does_not_change_a_tied_dense_weight`, `test_load_of_a_tied_dense_weight_needs_only_one_of_its_keys`.
