# Iterators of several epochs trained only one

**Found by.** An independent, model-run check of the clients.

**Symptom.** `itertools.chain` over the iterators of three epochs trained one, and the job recorded the last as
complete.

**Cause.** `iterate_batches` changed the epoch at the call, but its generator read it at the first batch.

**Fix.** The generator begins the epoch. Interleaving epochs is refused.

**Cost.** None.

**Tests.** `tests/python/test_job_progress.py`: `test_iterators_of_several_epochs_may_exist_at_once`.
