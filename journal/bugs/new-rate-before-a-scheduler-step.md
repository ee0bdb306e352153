# A restart undid a new rate that preceded a scheduler's repeated step

- **Found by** an independent, model-run check of the documented limits.
- **Symptom.** A loop steps its scheduler before each epoch. A rate that the program newly set after `resume` was undone, with only a warning.
- **Cause.** Once a scheduler had stepped, any change of the rates counted as its work.
- **Fix.** The job steps copies of PyTorch's schedulers equally often. If the rates then differ, and did not in the job's first run, it raises.
- **Tests.** `test_new_rate_that_precedes_a_scheduler_step_is_kept_or_refused`, `test_restart_tells_a_repeated_scheduler_step_from_a_new_rate`.
- **Cost.** Custom schedulers, `ReduceLROnPlateau` and the jobs of earlier releases are not checked. An unchanged program that sets a rate before that step only in some epochs, or whose first step overwrites it, is refused and needs `restore_hyperparameters=True`.
