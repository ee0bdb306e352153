# A load erased training without a ConflictError

**Found by.** An independent, model-run check of the PyTorch connector. A check of the clients found the tied layer.

**Symptom.** `load_state_dict()` overwrote the steps of an anonymous worker that had closed, those of another job, or
through a tied layer those of any worker.

**Cause.** The servers forget a closed anonymous worker. Resuming any job authorized loads over all jobs. A tied layer
loads with an unchecked `copy_`.

**Fix.** An anonymous worker's `Optimizer` counts its steps per table in `chainps.job/.anonymous-steps`, as a part of
each push. The client remembers which jobs it has resumed. A write during a load takes the load's check.

A load also compares a checksum of the rows with that of the client's last save, if the client has changed none since.

Direct pushes, from Python or C++, are not counted there. Each range therefore records, per table, the last push of its
two latest anonymous trainers. One of them is not the loader, which is all that the check needs. Copies, splits and data
directories keep the record. A restore does not, so it reveals no direct anonymous push from before the checkpoint.

**Cost.** One row of 4 bytes per trained table in each push of an anonymous worker, and one more table. 48 bytes per
range and table that anonymous workers train, a field in `RangeSnapshot`, and two round trips per saved or loaded module.

**Tests.** `tests/unit/range/range_state_test.cc`: `AnonymousPushesTest.*`, `*ThePushOfAClosedAnonymousWorker*`;
`tests/python/test_torch_writes.py`: `test_load_does_not_erase_*`, `test_closed_anonymous_worker_*`,
`test_tied_layer_does_not_bypass_the_check_of_a_load`.
