# Deferred initial writes reached the wrong target

**Found by.** An independent, model-run check of the clients.

**Symptom.** The `nn.init` of a dropped table initialized its successor. A pending initialization erased
`assign_optimizer_state`. Writes inside `keep_server_rows()` were dropped.

**Cause.** The draft opened its table by name. The optimizer state's calls did not publish it. Every write in that block
was taken for the load of a tied layer.

**Fix.** The draft keeps the table's handle, both calls publish it, and only a write during `load_state_dict` counts as
a load.

**Cost.** None.

**Tests.** `tests/python/test_torch_writes.py`: `test_initialization_of_a_dropped_table_does_not_reach_its_successor`,
`test_initialization_precedes_an_assignment_of_the_optimizer_state`, `test_write_inside_keep_server_rows_takes_effect`.
