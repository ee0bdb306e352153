# A removed row read as the default initializer instead of its `nn.init` value

- **Found by** an independent, model-run check of the row lifecycle.
- **Symptom.** With `nn.init.normal_(weight, std=0.01)` and `ttl_s`, an expired row came back from `Normal()`, a hundred times larger.
- **Cause.** The servers know only the table's initializer. Values from the setup are ordinary rows.
- **Fix.** A refusal, as `from_pretrained` had for a policy. If a setup writes all rows and the module names no `initializer`, then `module.table.delete_rows` raises, and so does the first setup of a table whose policy removes rows.
  An initialized table is exempt from the second, so that existing programs restart, also after `alter_table`.
- **Tests.** `test_deletion_of_a_row_from_the_setup_needs_an_initializer`, `test_nn_init_of_rows_that_may_expire_needs_an_initializer`.
- **Still open.** A removal through another handle, the command line or a policy that is added later. It has the expected failure.
- **Rejected, by argument.** Keeping the setup's values, on the servers or in each worker, takes the memory that the removal is meant to free.

A load had a related gap: it took the policy from the module's handle, and so skipped rows that a policy added since then removed meanwhile. It now asks a manager,
and after 0.2 s without an answer assumes that rows are removed (`test_load_reaches_a_row_that_is_removed_before_its_commit`).
