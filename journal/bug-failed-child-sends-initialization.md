# A child that failed sent half an initialization

Found by an independent, model-run check of the clients' fixes. A spawned child raised between two initial writes. The first was sent at
its exit, and the restart kept those values.

**Cause.** `multiprocessing` catches the exception, so the handler of `atexit` saw a clean exit. The handler for children was registered
at import time, when a spawned child does not know that it is one.

**Fix.** The first client of a child registers that handler. It discards deferred writes after an exception or a nonzero exit code. It costs nothing.

**Test.** `test_spawned_child_that_fails_sends_no_initialization`.

**Open.** A second check found that this fix misses a client that the child opens while it imports its main module, and that it made
`forkserver` drop that client's unacknowledged pushes. Registering the handler also while the process object has `_inheriting` set, both
at once and through `register_after_fork`, passed both of its scripts once. No other test has run with that change, and it is not applied.
