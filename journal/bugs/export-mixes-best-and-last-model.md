# An export paired the best rows with the last layers

- **Found by** an independent, model-run check of the PyTorch package.
- **Symptom.** After the documented load of the best model, `load_job_state` returned the layers of epoch 5 for the rows of epoch 2. A second check found the same mixture for a checkpoint inside the commit of `run_once`.
- **Cause.** The load only left a mark for `resume`, which snapshots ignored, as they did unapplied staged writes.
- **Fix.** The client's next flush saves the modules beside the job's last save. A snapshot uses those, and raises if it has the mark without them, or a part of a `run_once`. Replacing the last save was rejected, because a restart needs it.
- **Second fix.** A later check loaded the best state into a new model object, and the old one was saved. A new object now replaces the only module with a local state if their entries are equal, and otherwise nothing is saved (`test_checkpoint_has_the_layers_of_a_new_model_or_refuses_the_job`).
- **Cost.** One more copy of the modules' state on the servers. A follower gets an error for a version from between the load and the flush.
- **Tests.** `test_checkpoint_has_the_layers_of_a_load_after_the_loop`, `test_checkpoint_with_a_part_of_run_once_refuses_to_load_the_job`.
