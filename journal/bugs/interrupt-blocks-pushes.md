# After Ctrl-C in a push, a Python client refused every push without a step

- **Found by:** an independent, model-run check of the clients.
- **Symptom:** A notebook cell that was run again raised `ConflictError`. It had neither the future nor the gradients that the
  error asked for.
- **Cause:** Python lacked the C++ client's `forget_timed_out_pushes`.
- **Fix:** It has that method, and the error names it. No other call lifts the guard, because a retry after a `flush`, or after
  another thread's push, would still apply the gradient twice.
- **Test:** `test_error_after_an_interrupt_names_a_way_to_continue_without_that_push`
