# A table that 0.2.0 left half dropped survived the upgrade

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A worker of 0.2.0 died in `drop_table`. After `stop` and the upgrade, `create_table` returned that table. Pushes to 27 of
100 rows were acknowledged, and the final checkpoint of `down` lacked them.

**Cause.** 0.2.0 recorded a drop in the catalog last. The managers complete only the drops of the catalog, and a checkpoint omits a table
that any range has dropped.

**Fix.** A server that rebuilds a range sends its drops to the next manager that sends it a map. They merge into the registry, as after a
rollback of etcd, and the managers complete them. A range records a drop only at a client's request, so no other table is affected.

**Test.** `Catalog.ARestartCompletesADropThatOnlyOneRangeHasRecorded`.

**Cost.** One frame per 1,024 dropped tables after a rebuild. The drop takes effect shortly after the range serves again. If that manager
crashes before it has passed the drop on, the next rebuild or a repeated `drop_table` completes it.
