# One pending creation blocked every `get_table`

- **Found by** an independent, model-run check of the core.
- **Symptom.** Each of three servers was cut off from another manager, so nobody was evicted. After one `create_table`, no worker could
  open an existing table.
- **Cause.** Every response waited until three servers had reported all changes of the catalog to that manager.
- **Fix.** A table that was found is returned once its own creation is stored.
- **Test.** `Catalog.AStoredTableIsFoundWhileAnotherCreationWaitsForAServer`.
- **What remains.** The creation itself, and lists of the tables after it, wait for the end of those cuts, or 5 s for the eviction of a
  server that no manager hears. Two copies do not suffice: the unheard server acknowledges pushes, so after two crashes and a wipe of
  etcd it would have rows without their table. `test_table_creation_is_prompt_while_a_server_is_cut_from_the_managers` is expected to fail.
