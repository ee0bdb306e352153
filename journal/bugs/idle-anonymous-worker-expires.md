# An idle anonymous worker expired after a server was added

- **Found by** an independent, model-run check of the core.
- **Symptom.** With over 4,096 records of killed workers, a live worker's next push failed with `kSuperseded`.
- **Cause.** A planned change closes no connection, so the idle client never learned of the new head, which took it for disconnected.
- **Fix.** An anonymous client polls for a map every 5 s, when it checks its connections to the heads.
- **Cost.** One small message per anonymous client every 5 s.
- **Test.** `SessionExpiry.SparesAnIdleWorkerWhileAddedServersBecomeHeads`.
