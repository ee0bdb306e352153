# A restart after the load of a best model mixed two states

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A program loaded its best model after the loop, and was killed. The restart had the best rows and the last local layers.
- **Cause.** The load of the rows is durable, and that of the local layers was not.
- **Fix.** After a complete epoch, once a load has changed the job's rows, rank 0 replaces the loaded parameters and buffers in the saved state (`job_loads.py`).
  It omits a tensor that has changed since the epoch, because a restart repeats that change. A later write that is no load restores the epoch's state, because it may swap the trained values back.
- **Rejected.** A full save would need all ranks, although one may load alone, and would make a scheduler's step after the epoch count twice.
  A refusal in `resume` would stop the programs that load a file again.
- **Cost.** A checksum of the local layers per epoch, and a read and a write of the job's state per such load; not measured. `Module.load_state_dict` is wrapped.
- **Limit.** The mixture remains after a kill inside the load, a `break` from the batches, a later write, or a load that rank 0 does not make. An expected failure shows the write.
- **Tests.** `test_restart_after_a_load_that_follows_the_loop_has_matching_rows_and_local_layers`, `test_job_saves_the_local_layers_that_match_the_loaded_rows`,
  `test_restart_of_ranks_has_the_model_that_they_loaded_after_the_loop`.
