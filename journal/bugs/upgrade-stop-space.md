# A stop during the first repair after an upgrade needed space for two saves

- **Found by** an independent, model-run check of stops.
- **Symptom.** On disks of 1.2 times the memory the stop hung, and SIGKILL lost 10 and 32 of 64 ranges.
- **Cause.** [A stop replaces the snapshots that a marker lists](second-stop-space.md), and the markers of 0.2.0 list none.
- **Fix.** The only snapshot that such a server has of a range is replaced too. If it has none, a rebuild reads that of a later process.
- **Not replaced.** Several snapshots of one range: a crash between their removals could leave the older, which no marker would expose.
- **Cost.** None. No format changed.
- **Test.** `test_repeated_stops_during_the_repair_need_space_for_one_save[2]`. The script with the files of a real 0.2.0 passes too.
