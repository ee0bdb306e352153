# An initialization through a state's entries erases the rows at a restart

- **Found by** an independent, model-run check of the clients.
- **Symptom.** With `nn.init` of `model.state_dict().values()` and a loop over `range(client.last_step, N)`, a restart kept 10 of 50 steps. The bug is **open**.
- **Cause.** The write is a deferred load, which invalidates `last_step` only after the program has read it.
- **Option**, not tried. `last_step` could publish such writes and raise. The rows would still be erased, and the property would block.
- **Test.** `test_restart_keeps_or_reports_rows_that_it_initializes_through_a_state` is an expected failure.
