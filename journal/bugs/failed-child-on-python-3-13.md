# On Python 3.13, a failed `multiprocessing` child sent half an initialization

- **Found by:** an independent, model-run check of the clients.
- **Symptom:** A child raised between `nn.init.ones_` and `mul_(0.5)`. After its restart the row was 1 instead of 0.5.
- **Cause:** Python 3.13 runs the finalizers of `multiprocessing` from `atexit`, when `sys.exception()` is None again.
- **Fix:** If the finalizer has not run by `threading._shutdown`, a callback there reads the exit code in `Process._bootstrap`.
- **Cost:** None, but it depends on these private parts of CPython.
- **Tests:** `test_exit_code_determines_whether_a_child_sends_its_initialization`, which has that order on every version, and
  `test_spawned_child_that_fails_sends_no_initialization` on 3.13.
