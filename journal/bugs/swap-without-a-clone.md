# A swap by `p.data = shadow` had no backup, and its restart raised nothing

- **Found by** an independent, model-run check of histories.
- **Symptom.** After SIGKILL during the usual swap of a moving average, a `Dense` trained on from the average. A perturbation by `add_` stayed too.
- **Cause.** Only `clone` and its relatives counted as copies. The repeated assignment of the current values counted as void, and so bypassed the check.
- **Fix.** An alias that outlives the assignment, `cat`, `stack`, `deepcopy` and NumPy arrays count as copies. No assignment inside `overwrite_server_rows()` in a batch is void. A skipped edit after a copy counts as the start of a swap, so that restart raises.
- **Tests.** `test_crash_during_a_swap_keeps_the_trained_values`, `test_restart_refuses_to_train_on_from_a_swap_without_a_backup`.
- **Cost.** Those swaps now transfer their tables twice more.
