# An expired row of a pretrained table read as random values

- **Found by:** an independent, model-run check of the documented limits.
- **Symptom:** With `from_pretrained(..., row_policy=RowPolicy(ttl_s=...))`, a row without a write became a draw from N(0, 1), the default initializer.
- **Cause:** A removed row reads as its table's initializer. Keeping the pretrained values would take the memory that the policy frees, and would undo an erasure.
- **Fix:** The module refuses that combination unless the program names the initializer.
- **Cost:** Such a program needs one more argument.
- **Test:** `test_pretrained_rows_that_may_expire_need_an_initializer`
- **Still open:** Values from `nn.init`, a policy that an alteration adds, and `delete_rows`: `test_a_removed_row_returns_to_its_value_from_nn_init` is an expected failure.
