# A multiprocessing child dropped its pending pushes at exit

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A child of the start methods `fork` and `forkserver` exited with 0, and most of its asynchronous pushes were missing.
- **Cause.** Such a child ends with `os._exit`, which skips `atexit` and `weakref.finalize`.
- **Fix.** A finalizer of `multiprocessing` sends the deferred writes and flushes every client, after the child's non-daemon threads
  have ended (`_child_exit.py`). Closing them instead broke the `atexit` handlers of `spawn` children.
- **Cost.** The exit takes up to 5 s per client if the cluster is down.
- **Test.** `test_multiprocessing_child_flushes_at_exit` in `tests/python/test_interrupts_and_exits.py`.
