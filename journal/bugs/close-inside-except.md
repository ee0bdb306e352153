# `close()` inside an `except` clause discarded initial values

- **Found by** an independent, model-run check of the clients.
- **Symptom.** `from_pretrained` stored nothing if it ran in the handler of `NotFoundError`, and `AveragedDense` lost its last steps.
- **Cause.** `close()` took any exception that was being handled for a failure of the program, even at the normal end of a `with` block.
- **Fix.** A `with` block passes its own outcome. `close()` ignores an exception that was already being handled when the client connected or deferred a write. It always sends the change of an `AveragedDense`, which cannot be half done.
- **Tests.** `test_client_that_closes_inside_an_except_clause_sends_its_writes`.
