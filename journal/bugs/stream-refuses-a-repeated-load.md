# A stream could never repeat a batch that had loaded a state

- **Found by** an independent, model-run check of histories.
- **Symptom.** After a complete swap and a later crash, every restart of a job over a queue or loader raised that the load was new.
- **Cause.** A shard's position did not record loads.
- **Fix.** The push that ends a load also stores its batch's index beside the position.
- **Tests.** `test_stream_repeats_a_complete_swap_and_refuses_a_new_one`.
- **Cost.** One more row per load.
