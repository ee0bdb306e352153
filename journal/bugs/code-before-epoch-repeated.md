# A restart applied the code before an epoch to the local state twice

- **Found by** an independent, model-run check of the clients.
- **Symptom.** With `range(job.epoch, N)` and a kill inside an epoch, `lr *= 0.1` or `mul_` at the top of the epoch counted twice, and `nn.init` after `resume` erased the local layers.
- **Cause.** The saved epoch loaded the state again only if an earlier epoch had been requested.
- **Fix.** It loads it in any case, with three exceptions for changed programs: a module has loaded another state; a module has other layers; and optimizers and schedulers.
  Those are loaded if a scheduler has stepped, or if the learning rates have changed by the factors that the job has recorded for the start of that epoch.
- **Rejected.** An unconditional load would undo a new learning rate that is set after `resume`. Raising at any difference would refuse that program, and every automatic restart of the others.
- **Cost.** A second decoding of the state per restart, and an optional field in the record. A deliberate change by exactly the recorded factors is undone.
- **Tests.** `tests/python/test_job_prologue.py`.
- **Regressions.** A second check found that the load undid a new learning rate inside a wrapper object and each rank's seed, made references into an object stale,
  and raised for a buffer from `inference_mode`. The fix is therefore undone for objects that are no module, optimizer or scheduler; an expected failure shows that.
  A module with such a buffer is loaded in inference mode. Also open: after a load of any module, such as a teacher, nothing is undone.
- **Further regressions.** A third check found that the load replaced a rank's own buffer with that of rank 0. With several ranks, the fix is undone for buffers and extra state.
  The load in inference mode is undone too, because `set_extra_state` then created read-only tensors. Inference buffers are replaced with clones instead.
- **`ChainedScheduler`** has no `last_epoch`, and was never loaded. That of its first scheduler now counts.
- **Rates that also change after the epoch.** The recorded factors included that change, which a restart does not repeat. The record now also has the factors between `resume` and the
  first epoch, and those since the schedulers' last step. A match with any of the three is undone.
- **A cleared optimizer.** The record lists the local optimizers without state at the epoch's start. If a restart clears one of those again, its saved state is restored.
  A further check found that this undid a deliberate reset in the first epoch, where every optimizer starts empty. The fix is undone for that epoch; an expected failure shows it.
- **Open**, with expected failures: the buffers of several ranks, a load of any module, and a factor that differs between epochs if the change after the epoch is no scheduler's.
  The job then sees only the product of the two changes.
