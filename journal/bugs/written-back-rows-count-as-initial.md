# An initialization erased trained rows that it had written back

- **Found by** an independent, model-run check of the clients.
- **Symptom.** With `w.data = w.data.clamp(...)`, a deep copy and `copy_(pretrained)`, a second run reset all trained SGD rows.
- **Cause.** The first write put the trained rows into the draft, and its publication recorded them as the module's own initialization.
- **Fix.** Once the module has read the servers' rows, only those that it assigns are its own.
- **Cost.** If such an initialization has several publications and is killed between them, the restart may keep the earlier one's values.
- **Test.** `test_trained_rows_that_an_initialization_writes_back_stay_trained`.
