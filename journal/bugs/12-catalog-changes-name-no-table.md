# A drop released whichever table had the name, and a late creation revived a name

- **Found by** independent, model-run checks of the clients and under stress.
- **Symptom.** Ranks that each dropped and created a table lost acknowledged pushes, and so did one worker if a manager paused.
- **Cause.** Requests named only the table's name, and a paused manager ran its copy after the call had ended on another.
- **Fix.** The client reads the catalog first. A drop names the table's id, and a creation the number of drops of its name, so a copy
  of an answered request changes nothing. A client that repeats a timed-out drop uses the same id.
- **Follow-up.** An independent, model-run check of that fix found that a client from before a restore dropped the restored table,
  and that a creation ran a drop that had timed out unbegun. Requests now name their cluster. A timeout closes the client's
  connections to the managers, which make no change for a closed connection.
- **Other requests.** A late request for a session only skips an owner number. Drains, removals and stops name server ids, which no
  later process has.
- **Cost.** One more round trip to a manager for a new table.
- **Tests.** `tests/simulation/scenarios/catalog_test.cc`, `TableCatalogTest.DroppedIdIsNotReusedAndLateRequestsChangeNothing`,
  `test_worker_that_outlives_a_restore_changes_no_table`.
