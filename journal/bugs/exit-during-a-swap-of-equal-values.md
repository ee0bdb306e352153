# An exit during a swap of equal values blocked every restart

- **Found by** an independent, model-run check of the fixes. Random SIGTERMs hit it in 4 of 13 jobs.
- **Symptom.** After `sys.exit(0)` in a signal handler, each restart raised that the trained values were lost. None was.
- **Cause.** `close()` dropped a backup that equalled the servers' values. They are also equal just before the swap stores its last position, and if the swapped-in values are the trained ones.
- **Fix.** An exit keeps the backup. Keeping it always would leave a copy of the tables after every `break` that follows a complete swap.
- **Open.** A Ctrl-C that the program catches looks like that `break`.
- **Test.** `test_exit_during_a_swap_of_equal_values_permits_a_restart`.
