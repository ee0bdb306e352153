# A push with NaN took no default step

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A worker that skipped such a batch and resumed after `last_step` applied its last batch twice.
- **Cause.** The client checked the values before it gave the push a step, unlike the servers and a shared session.
- **Fix.** A push takes its step whoever refuses its values. Only the same data keeps that step. A wrong type or shape still takes none.
- **Tests.** `test_push_with_nan_takes_one_default_step`.
