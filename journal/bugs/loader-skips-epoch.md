# A restart skipped an epoch of a stateful loader

- **Found by** two independent, model-run checks.
- **Symptom.** After a crash early in an epoch, 516 of 600 samples missed it. After one between epochs, all did, and with a Hugging Face dataset all later epochs were empty.
- **Cause.** The job saved and loaded states from the ends of an iteration, which differ in meaning between loaders. The tests' loader hid that.
- **Fix.** See ../stateful-loaders.md. A loader that ends before the applied position raises.
- **Cost.** One more save per epoch, and a restart reads up to `save_interval` batches again.
- **Tests.** `tests/python/test_job_loaders.py`, with torchdata and datasets.
