# Detectable mistakes trained a wrong model without an error

- **Found by** an independent, model-run check of the PyTorch package.
- **Symptom.** Other pretrained values, another split or batch size, an attribute set in `run_once`, a manual average, a push outside the batches, an optimizer without its layers, a scheduler's new arguments and a crash during a swap all passed.
- **Cause.** Nothing recorded or compared them.
- **Fix.** Each raises. See ../undetected-mistakes.md.
- **Cost.** Checksums of 64 pretrained rows, and of 32 items per epoch.
- **Tests.** `tests/python/test_job_mistakes.py`, `test_manual_average_in_a_buffer_is_applied_once_or_refused`.
