# A job continued at another position than its tables

- **Found by** an independent, model-run check of the PyTorch package.
- **Symptom.** Under another worker id, all training was repeated. After a rollback to before the first save, the tower trained twice. A repeated validation ended a job after 2 of 6 epochs, or reopened one that had stopped.
- **Cause.** A job knew only its own record.
- **Fix.** A new job with a default name refuses the tables of another. A job refuses a new epoch once its successor has begun, the modules that it had trained before such a rollback, and an end before its saved `run_once` after a repeated change.
- **Cost.** Independent jobs on common tables need `name`. A process lists the jobs before its first new epoch. The early stopping is refused, not repaired: the state from before the validation is not saved.
- **Tests.** `test_restart_with_another_worker_id_needs_the_name_of_the_job`, `test_rollback_to_before_the_first_save_refuses_the_trained_layers`, `test_early_stopping_does_not_end_a_job_before_its_saved_run_once`, `test_stopped_job_does_not_reopen_after_its_successor_has_begun`.
