# `close()` after SIGTERM or Ctrl-C took unfinished work for finished

- **Found by** an independent, model-run check of histories.
- **Symptom.** With a handler that calls `sys.exit(0)`, or a caught Ctrl-C: (1) the backup of a swap was dropped, with all trained values; (2) an interrupted edit of a `Dense` in a queue was applied twice; (3) an export paired the best rows with the last layers. SIGKILL at the same points was safe.
- **Cause.** `close()` cannot tell those exits from `break`, or from the end of the program. It dropped the backup, published the edit without a position, and saved the layers.
- **Fix.** (1) Unless the swap is complete, the backup stays, and is restored when the program continues that epoch. (2) An edit that an exception leaves unsent in a batch is discarded. (3) The layers are saved only after the load has returned.
- **Tests.** `test_orderly_exit_during_a_swap_keeps_the_trained_values`, `test_interrupted_edit_of_a_dense_in_a_queue_is_applied_once`, `test_snapshot_refuses_an_interrupted_final_load`.
- **Cost.** After a permanent overwrite and `break`, the backup takes memory until the job resumes.
