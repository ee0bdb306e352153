# A deferred write to a Dense hid the failure of a push

- **Found by** reading the code.
- **Symptom.** `flush()` returned although an unawaited push to a dropped table had failed.
- **Cause.** The write flushes first, and every `NotFoundError` was taken for a drop of the module's own tensors.
- **Fix.** The error is suppressed only if one of those is dropped.
- **Cost.** After such an error, up to one request per tensor.
- **Second fix.** If one of them was dropped too, the other push's error was still suppressed. An error of the initial flush is now always raised
  (`test_deferred_write_to_a_dropped_dense_does_not_hide_the_failure_of_a_push`).
- **Test.** `test_deferred_write_to_a_dense_does_not_hide_the_failure_of_a_push`.
