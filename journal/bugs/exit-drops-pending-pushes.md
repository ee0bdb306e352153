# A process dropped pending pushes and exited with 0

- **Found by** an independent, model-run check of the documented limits.
- **Symptom.** A worker without `close()` ended during a stall of the servers. 7 of 10 returned pushes were applied, and its scheduler saw a success.
- **Cause.** The flush at exit only logged its timeout.
- **Fix.** If that flush fails for a push of whose outcome the caller knows nothing, the code 0 becomes 1. Python's exit handlers cannot change the code, so the extension uses `on_exit`, which leaves the other handlers and any other code alone.
- **Tests.** `test_exit_fails_only_if_it_drops_pending_pushes`.
