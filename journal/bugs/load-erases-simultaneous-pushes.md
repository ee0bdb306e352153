# A load erased the first pushes of an independent worker

- **Found by** an independent, model-run check of the clients.
- **Symptom.** Two independent workers started together, and each loaded pretrained rows if `job.is_new`. In 5 of 12 starts, the slower load erased up to 17 pushes per row without an error.
- **Cause.** A load checks for other workers' pushes once, before its writes.
- **Fix.** A load that changes an untrained embedding checks again afterwards, and raises `ConflictError`. The docs direct independent workers to `from_pretrained`, which is fenced.
- **Cost.** Up to four more requests per loaded embedding.
- **Open.** The pushes are still erased, and silently so for a `Dense` or a table that had trainers. Preventing that needs a conditional write on the servers, which was not tried.
- **Tests.** `test_load_reports_a_worker_that_has_begun_to_train_meanwhile`. `test_load_erases_no_simultaneous_push` is an expected failure.
