# Four open cases of ignored pushes and writes

Independent, model-run checks of the clients and of upgrades found them. No fix was implemented. Each has an expected failure in `tests/python/test_job_identity.py`.

| Symptom | Cause | Rejected fix |
|---|---|---|
| After a background thread's push, a restart skips a batch's gradient | A job numbers the pushes of all threads together | Refusing or exempting other threads breaks a batch that waits for its own executor |
| A new job ignores `copy_(pretrained)` after a failed start | Another process's random initialization looks like training | Applying or refusing it breaks independent workers, whose jobs are all new and share a table |
| A trained `Dense` ignores a first `mul_` | It sees only the result, as for `nn.init` | A refusal breaks each restart of an initialization that scales |
| The first `resume` after 0.2.0 repeats or omits a write | That version recorded no writes | A refusal stops the interrupted jobs for which the assumed order is right |
