# The local layers trained twice on the batch of a `break`

- **Found by** an independent, model-run check of the documented limits.
- **Symptom.** A job that leaves a queue every n steps, and continues it in the next epoch, stepped its local layers twice on each of those batches.
- **Cause.** `break` does not tell whether its batch is finished, so the batch is repeated. Only its pushes were skipped.
- **Fix.** The job's record keeps the batch's last push at the `break`. In the repeat, backward passes before that push give zeros, as in padding. A batch that was left before or between its steps therefore continues.
- **Tests.** `test_local_layers_train_once_on_the_batch_of_a_break_in_a_queue`, `test_ranks_train_once_on_the_batches_of_a_break_in_a_queue`.
- **Cost.** One more collective per epoch. The repeat still calls the optimizer, so momentum and schedulers advance, and a `break` between a push and its local step omits that step.
- **Rejected, by argument.** Counting the batch as finished would lose its remaining pushes.
