# A restart after the load of a best model mixes two states

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A program loads its best model after the loop, and is killed. The restart has the best rows and the last local layers. The bug is **open**.
  If it loads the best state from a file again, the result is right. If that state was only in memory, the program ends with the mixture.
- **Cause.** The load of the rows is durable, and that of the local layers is not.
- **Failed attempt.** A wrapper around `Module.load_state_dict` replaced the loaded tensors in the saved state, and a later write to the rows restored that state. The test below passed.
  A second check found two regressions, so it was undone. After a temporary load and a swap back through a state's entries or `Table.assign`, a restart had lost the trained local layers
  (`test_temporary_load_after_the_loop_keeps_the_saved_local_layers`). A load of values computed from the current ones counted twice
  (`test_load_of_an_edited_state_after_the_loop_changes_local_layers_once`). Of 54 cases, 42 matched `torch.nn` with the wrapper, and all without it.
- **Rejected.** A save after the load would need all ranks, although one may load alone, and would make a scheduler's step after the epoch count twice.
  A refusal in `resume` would stop the programs that load the file again.
- **Test.** `test_restart_after_a_load_that_follows_the_loop_has_matching_rows_and_local_layers` is an expected failure.
