# A damaged size in a saved job allocated gigabytes

- **Found by** an independent, model-run check of the guards.
- **Symptom.** One changed value in a 25 KiB export took 1.7 GB, and raised a bare `RuntimeError`.
- **Cause.** The stated size was pulled, and unwritten rows read as zeros.
- **Fix.** A size over 16 MiB is compared with the table's row count, and a damaged archive raises `InvalidArgumentError`.
- **Cost.** One count of rows for a large state.
- **Tests.** `test_damaged_size_of_a_saved_state_is_refused_before_it_is_allocated`.
