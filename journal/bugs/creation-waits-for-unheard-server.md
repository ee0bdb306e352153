# `create_table` waited for a server that its manager did not hear

- **Found by** an independent, model-run check of the core.
- **Symptom.** With one of three servers cut off from the managers only, a creation took 5 s. With each cut off from a different manager, it waited for the
  end of the cuts.
- **Cause.** A manager needs the reports of three servers, or of all available ones. A server that its neighbours hear is evicted only after 5 s, and one that two
  managers hear never.
- **Fix.** A manager relays the stored registry version of each server that it hears and another manager suspects. While a table call has waited for a failure
  timeout, a server that two managers do not hear is evicted after 1 s, unless it is congested.
- **Rejected.** Answering after two copies: the unheard server acknowledges pushes, so after two crashes and a wipe of etcd it would have rows without their
  table. Passing the registry along the chains: only thread 0 has it, and may have no chain link.
- **Cost.** A field in `SuspectList`. A cut of 1 to 5 s during a table call now causes a failover.
- **Tests.** `Catalog.ACreationIsPromptWhileServersAreCutFromManagers` and `test_table_creation_is_prompt_while_a_server_is_cut_from_the_managers`.
  `Catalog.AStoredTableIsFoundWhileAnotherCreationWaitsForAServer` now also holds the relayed reports, so that its creation still waits.
