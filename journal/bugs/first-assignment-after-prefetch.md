# The first assignment in a forward pass erased the worker's own push

**Found by.** An independent, model-run review of the fixes to the PyTorch connector.

**Symptom.** After `prefetch()` and `step()`, `self.weight.data = self.weight + 10` in a `Dense`'s `forward` undid the step.

**Cause.** The pass read prefetched values. A `Dense` ignored prefetches only once a pass had written, and no read can
tell that an assignment will follow.

**Fix.** A `Dense` uses no prefetch that precedes the worker's last push.

**Cost.** With such a prefetch, the forward pass makes its own pull.

**Test.** `tests/python/test_torch_writes.py`: `test_first_assignment_in_a_prefetched_forward_pass_keeps_the_own_push`.
