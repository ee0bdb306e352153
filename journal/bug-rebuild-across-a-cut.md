# A rebuild across a cut stalls training (open)

- **Found by:** an independent, model-run check of replication.
- **Symptom:** Eight servers were cut into halves, and one of the evicted half crashed. Calls then took 8 to 16 s. No value was wrong.
- **Cause:** The crash readmits two evicted servers, whose intact chain gets a joiner across the cut. After their next eviction, the range plans a rebuild
  from that joiner's log. `is_rebuild_running` holds whenever they are admitted again, so no other rebuild is planned.
- **Not tried:** Planning again if a rebuild without sources exists, and starting no move to a server that is cut from the members.
- **Test:** `test_training_continues_after_a_crash_on_the_evicted_side_of_a_cut`, an expected failure.
