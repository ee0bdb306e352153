# `down` omits a table that is created during its checkpoint (open)

- **Found by:** an independent, model-run check of the control plane and tools.
- **Symptom:** `create_table` returns while `down` runs, and the table is missing after `up`. It has no rows, because the servers already refuse workers.
- **Cause:** The managers do not know of a final checkpoint, and accept creations after the coordinator has read the catalog.
- **Options, assessed by reading and not built:** If the servers withheld their confirmation of catalog changes, the coordinator's own read would wait
  behind the creation. A fence in etcd would outlast a killed `down`. A call to a server after each creation would make it depend on a serving range.
  A fix needs a heartbeat field, and managers that hold back only the workers' responses, including those that a relayed report confirms.
- **Test:** the expected failure `test_down_saves_or_refuses_a_table_that_is_created_meanwhile`
