# `close()` after SIGTERM or Ctrl-C took unfinished work for finished

- **Found by** an independent, model-run check of histories.
- **Symptom.** With a handler that calls `sys.exit(0)`, or a caught Ctrl-C: (1) the backup of a swap was dropped, with all trained values; (2) an interrupted edit of a `Dense` in a queue was applied twice; (3) an export paired the best rows with the last layers; (4) half of a setup was stored. SIGKILL at the same points was safe.
- **Cause.** `close()` cannot tell those exits from `break`, or from the end of the program. It dropped the backup, published the edit without a position, and saved the layers.
- **Fix.** (1) Unless the swap is complete, the backup stays, and is restored when the program continues that epoch. (2) An edit that an exception leaves unsent in a batch is discarded. (3) The layers are saved only after the load has returned. (4) A `SystemExit` from a signal handler discards the setups. Without `with` or `finally`, the handlers of `atexit` cannot see it, and neither they nor `close()` see a caught Ctrl-C, so the setup is then still stored.
- **Tests.** `test_orderly_exit_during_a_swap_keeps_the_trained_values`, `test_interrupted_edit_of_a_dense_in_a_queue_is_applied_once`, `test_snapshot_refuses_an_interrupted_final_load`, `test_exit_of_a_signal_handler_discards_an_unfinished_setup`.
- **Regression.** The first version also restored the backup before a new `run_once`, which then dropped it, so the repeated batch skipped a permanent load. An independent, model-run check of the fixes found that.
  Such a call now keeps the backup unless it writes to the servers. After a crash, one that writes still loses that load (`test_new_run_once_precedes_the_repeat_of_an_overwrite`).
- **Cost.** After a permanent overwrite and `break`, the backup takes memory until the job resumes.
