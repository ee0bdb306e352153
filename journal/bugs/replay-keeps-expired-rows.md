# The replay of a log kept every expired row in memory

- **Found by:** an independent, model-run check of the row store, as a lead.
- **Symptom:** A restart with disk durability took 745 MiB on a server with a limit of 400 MiB, for a table of 150 MiB with Adam and `max_row_count`.
- **Cause:** Only a thread's replicas are swept, and a log that is being loaded is not yet one. Gradients are a fraction of the size of the rows that they
  create, so a file can create several times the live rows.
- **Fix:** The replay sweeps eight records for each row that it creates, while any have expired.
- **Cost:** The time of that sweep, which the replica would otherwise take after the load.
- **Test:** `RowLifecycleTest.AReplayFreesTheRowsThatExpireInIt`
