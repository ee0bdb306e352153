# A rollback missed queues, or moved them into dropped ones

- **Found by** an independent, model-run check of the clients.
- **Symptom.** An iterator continued in an older queue of the same name. Ctrl-C in `accept_rollback()` made it spin forever. `get_progress()` in the loop ended the worker, and so could a second rollback. `save_checkpoint` saved the rolled-back model without an error.
- **Cause.** Queues were reopened by name, after the client had changed its session, and their methods bypassed the iterator's handling of rollbacks. The `flush` of an idle client contacts nobody.
- **Fix.** The client opens all that it needs first, matches tables and queues by id, and adopts them in steps that a later call repeats. A queue's methods follow a rollback as the client's do. `save_checkpoint` asks the managers before and after its command.
- **Tests.** The last tests of `tests/python/test_rollback.py`.
