# `down` reported a possible loss although the external servers had saved

An independent, model-run check of the operator's tools found both.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Only external servers had the model, and `up` was interrupted | Starting a node cleared the count of their saves, and the rollback did not restore it | The count stays while the recovery backup exists, and is cleared before the backup is removed | `test_down_after_an_interrupted_up_reports_the_model_of_external_servers_as_saved`, `test_down_reports_a_crash_of_external_servers_after_their_recovery` |
| Three were still saving when the cluster stopped | Only the launcher's own servers were awaited | The managers keep running until no server reports a save in progress | `test_down_waits_for_the_saves_of_external_servers` |

- **Cost:** `down` waits up to 60 s, but not for a server that has a write error or has been silent for 5 s. A longer save still counts as a possible loss.
