# One pending creation blocked every `get_table`

- **Found by** an independent, model-run check of the core.
- **Symptom.** Each of three servers was cut off from another manager, so nobody was evicted. After one `create_table`, no worker could
  open an existing table.
- **Cause.** Every response waited until three servers had reported all changes of the catalog to that manager.
- **Fix.** A table that was found is returned once its own creation is stored.
- **Test.** `Catalog.AStoredTableIsFoundWhileAnotherCreationWaitsForAServer`.
- **The creation itself** has [its own fix](creation-waits-for-unheard-server.md).
