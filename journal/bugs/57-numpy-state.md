# A NumPy scalar made a job unresumable

**Found by.** An independent, model-run check of the PyTorch connector.

**Symptom.** A schedule that calls `np.cos` saved states that `resume` refused to load.

**Cause.** The restricted loader knew no NumPy types, and only the first save was checked.

**Fix.** Numeric NumPy scalars and arrays load, also from earlier saves. Every save is decoded before it replaces the
last one.

**Cost.** One more decoding per save.

**Tests.** `tests/python/test_job_progress.py`: `test_state_may_acquire_numpy_values`,
`test_state_that_cannot_be_loaded_does_not_replace_the_last_save`.
