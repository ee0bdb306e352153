# Faults in the first fixes of bugs 55 to 64

**Found by.** An independent, model-run check of those fixes.

| Symptom | Cause | Fix |
|---|---|---|
| The `clamp_` of several workers on a `Dense` added up. A write ran again after a timeout or a `break`. | Writes were found by comparison, and sent later as differences | In training, a parameter and its `.data` intercept in-place operations and send each at once, by its operator |
| A rank that had loaded a state kept reading it | Its copy lasted until its own push | It ends with a lookup, a save or any worker's step |
| A `Dense` on rank 1 ignored `sync()` | It pulled only after a step | `sync()` and `state_dict()` make it pull |
| FTRL returned to a checkpoint after other weights were loaded | Every load restored the linear terms | Only if a checksum shows that the values are the saved ones |
| A refused push shifted the job steps of its batch | It took a step, or the next push counted as its retry | An invalid push takes none, and one that follows a timeout returns its step |
| A nested job ended the outer job's batch | One window per client | The outer window is restored |
| A push in an `except` block around the loop was dropped | All later handlers counted as the loop's | Only those that its body reaches |
| A write to a state's second entry raised in a job | The first had advanced `last_step` | Writes do not count for that check |
| A write before the backward pass was dropped or refused in the first batch after a restart | It counted as an initialization | A job that has trained ends the initialization of its tables |
| With bfloat16, a write before the first backward pass started from rounded values | Only a backward pass made a `Dense` pull again | A forward pass does too |
| `lerp_` erased part of a push | An inexact offset became an assignment | The rounding is accepted |
| A second `Dense` of one name disabled the first one's flush | They shared one entry | Each has its own |
| Anonymous trainers stopped if the table of counts was full or dropped, and saves needed a manager | Each push and save required it | It is optional, and created again |

**Cost.** A round trip per in-place operation on a `Dense` parameter. With all these fixes, a step with a `Dense` of
130,000 parameters took 5.7 to 6.0 ms of the worker's CPU time instead of 4.8 ms, in one run each on a busy machine.

**Tests.** The last tests of `test_torch_writes.py`, `test_job_progress.py` and `test_torch_distributed.py` in `tests/python`.
