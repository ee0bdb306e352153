# A manual average of concatenated gradients is pushed by every rank

**Found by.** An independent, model-run check of the clients. The bug is **open**, and no fix was tried.

**Symptom.** Without DDP, the ranks concatenate their gradients, call `all_reduce`, and copy the average back. Each pushes it, and nothing raises.

**Cause.** Only a collective on the gradient itself is refused. A concatenation is an ordinary tensor.

**Options.** A refusal has to follow the result through arithmetic and views, because reducing a copy for a norm is legitimate. Refusing every
`copy_` into a gradient would break gradient surgery.

**Test.** `test_manual_average_of_concatenated_gradients_is_applied_once_or_refused` is an expected failure.
