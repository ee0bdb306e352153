# A child that failed sent half an initialization

Found by an independent, model-run check of the clients' fixes. A spawned child raised between two initial writes. The first was sent at
its exit, and the restart kept those values.

**Cause.** `multiprocessing` catches the exception, so the handler of `atexit` saw a clean exit. The handler for children was registered
at import time, when a spawned child does not know that it is one.

**Fix.** The first client of a child registers that handler. It discards deferred writes after an exception or a nonzero exit code. It costs nothing.

**Test.** `test_spawned_child_that_fails_sends_no_initialization`.

**A regression of that fix.** A second check found that it missed a client that the child opens while it imports its main module, and
that `forkserver` then dropped that client's unacknowledged pushes. The handler is now also registered during that import, both at once
and as an after-fork hook, with at most one finalizer per process. `test_child_flushes_a_client_that_it_opened_at_import` and the
`import` case of the test above failed before.
