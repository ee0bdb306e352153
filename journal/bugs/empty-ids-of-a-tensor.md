# Empty ids of a tensor raised an error in Python

- **Found by** an independent, model-run check of the clients.
- **Symptom.** `tensor.pull([])`, and a push with no ids, raised "values has 0 elements".
- **Cause.** In C++, empty ids select the whole tensor, and the binding passed both `None` and `[]` that way.
- **Fix.** The binding omits a tensor's part that has neither ids nor values.
- **Test.** `test_empty_ids_select_no_block_of_a_tensor`.
