# Reading ahead lost a batch of a job, and padding was a consumed batch

- **Found by** an independent, model-run check of the PyTorch package.
- **Symptom.** A stream refused reading ahead only at its first start, and with `accumulation_steps` nothing did. A loop with `batch.pop()` failed at every padding.
- **Cause.** The check tested `is_new`, and only a unit's pushes. Padding was the last yielded object.
- **Fix.** The check applies until the first push. With accumulation it raises if the first batch has no backward pass, but a later one that ends no step has. Padding is a copy of the unmodified first batch.
- **Cost.** With several ranks, one copy of a batch.
- **Tests.** `test_reading_a_queue_ahead_is_refused_at_every_start`, `test_accumulation_may_defer_its_backward_pass_but_not_read_ahead`, `test_padding_is_a_copy_of_an_unmodified_batch`.
