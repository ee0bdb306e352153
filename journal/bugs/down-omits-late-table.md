# `down` omits a table that is created during its checkpoint

- **Found by:** an independent, model-run check of the control plane and tools.
- **Symptom:** `create_table` returns while `down` runs, and the table is missing after `up`. It has no rows, because the servers already refuse workers.
- **Cause:** The managers do not know of a final checkpoint, and accept creations after the coordinator has read the catalog.
- **Rejected by reading:** If the servers withheld their confirmation of catalog changes, the coordinator's own read would wait
  behind the creation. A fence in etcd would outlast a killed `down`. A call to a server after each creation would make it depend on a serving range.
- **Fix:** Heartbeats report that a server refuses workers. The managers then return no table from a creation or a lookup, and still list the tables.
  Only a manager that is cut off from the servers, and has their confirmations from another manager, can miss that report. No run showed that.
- **Cost:** One byte per heartbeat. `get_table` and `create_table` wait during `down`, as pulls do.
- **Test:** `test_down_saves_or_refuses_a_table_that_is_created_meanwhile`
