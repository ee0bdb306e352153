# A second close() returned while the first was flushing

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A process whose daemon thread was closing the client exited with 0, and its pending pushes were dropped.
- **Cause.** `close()` returned as soon as another call had begun.
- **Fix.** It waits for that call, within its own timeout, and reports the same outcome.
- **Test.** `TimeoutTest.AConcurrentCloseWaitsForTheFlushToo`.
