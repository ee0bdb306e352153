# A load skipped rows that expired meanwhile

- **Found by** an independent, model-run check of the PyTorch package.
- **Symptom.** With `ttl_s`, 40 of 100 rows kept their initial values after a load in `run_once`.
- **Cause.** A load replaces a row only if it still has the values that were read, and a removed row has its initial ones.
- **Fix.** For a table with eviction, a second conditional write replaces rows that have their initial values. Reading back would not work inside `run_once`, and an unconditional write could erase a push.
- **Cost.** Such a load sends its trained rows twice. A policy that was added after the module's construction is not seen.
- **Tests.** `test_load_reaches_a_row_that_is_removed_before_its_commit`.
