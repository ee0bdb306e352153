# A pair crashed before it had written its snapshots

**Symptom.** On a busy machine, `test_down_keeps_the_files_that_crashed_servers_had_synced` once ended with "range 8 of the model is lost".

**Cause.** The test killed one of three servers, and the other two 0.6 s later. A pair syncs its entries at once, but writes the snapshots that precede
them in the background, a few at a time. Eight of twelve were complete. The other four ranges needed the first server's replica, which had crashed.

**Decision.** That is a third crash before a repair, which the guarantees exclude. Making pushes wait for the snapshots would stall training for as long as
it takes to write the model. But durability.md promised more than the guarantees, and nobody could see when a pair was safe. `status --json` now has
`has_pair_snapshots` for each range, the page states the condition, and the four tests that crash a whole pair wait for it.
