# Mistakes that no library can refuse

Each row has two programs that make the same calls with the same arguments, up to the moment at which the library would have to decide. One is ordinary and must work, so the other cannot be refused or repaired.
The tests are expected failures under `tests/python`.

| Mistake | Ordinary program with the same calls | Test |
|---|---|---|
| A queue's loop keeps batch n, and pushes it in iteration n + 1 | It skips batch n, and pushes n + 1. Nothing says which batch gradients came from. | `test_batches_that_a_program_keeps_for_later_survive_its_failure` |
| Without a job, a crash follows "copy, load other values" | It saves the last weights, and loads the best for good. Undoing the load would lose an acknowledged write. | `test_crash_during_a_swap_without_a_job_keeps_the_trained_values` |
| A setup copies other initial values | A restart that copies unseeded random values | `test_other_copied_initial_values_are_applied_or_refused` |
| The first run after an upgrade has a new write or value | An unchanged program whose earlier release has made that write. That release recorded neither, and training has changed the rows since. | `test_new_write_in_the_first_setup_after_an_upgrade_is_applied_or_refused`, `test_job_that_version_0_2_saved_applies_or_refuses_a_write_after_its_last_push` |
| A custom dataset returns item i in another order | It augments item i at random. Both return other values for i, and reading all items would not tell them apart. | `test_custom_dataset_in_another_order_is_trained_once_or_refused` |
| `run_once` sets a variable that training reads | It sets one that is only printed. The later reads do not pass through the library. | `test_variable_that_run_once_sets_is_restored_or_refused` |
| A second client in another thread or process pushes for a job's batch | An independent worker pushes its own data | `test_push_of_a_second_client_in_another_thread_is_applied_once_or_refused` |
| A new experiment has the name, tables, data and hyperparameters of a saved job | The restart of that job. They differ only in code that runs in the skipped batches. | `test_new_experiment_under_the_name_of_a_saved_job_trains_or_is_refused` |
| A program catches Ctrl-C in the middle of a setup, and closes its client | It only initializes its tables, and ends there | `test_caught_interrupt_discards_an_unfinished_setup` |

## Decidable, and still open

| Bug | Considered, and not built |
|---|---|
| A row from `nn.init` that another client or a later policy removes reads as the table's initializer | The value itself cannot return, because a removal must free and erase it. A mark in the system table would let `delete-rows` and `alter-table` refuse. But a table's initializer is fixed, so the only way on would be to restart the trainers with that same initializer, and an erasure would wait for that. A real fix lets a setup replace the initializer, which changes the catalog, checkpoints and exports. |
| A swap of several ranks has no backup, so its restart raises | A load is no collective call. The first rank to overwrite each table would have to back it up while the others wait. One rank's backup may then be dropped while another's remains, and the restart, with any number of ranks, must repeat only the writes to the restored tables. |
| A new rate before a custom scheduler's repeated step is undone | Stepping a copy would run the program's own code, which may change objects that the copy shares. |
| A swap that begins with an edit has no backup, so its restart raises | Sharpness-aware minimization does that in every step, and a backup creates and drops a table. |

With PyTorch 2.6, `fullgraph=True` raises for the layers of a `Dense`, because its Dynamo traces no subclass of `Parameter`. Adding the class to `traceable_tensor_subclasses` failed both without
a `__torch_function__` (an `AttributeError` inside Dynamo) and with one (every override "returned NotImplemented").
