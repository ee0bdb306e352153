# Under DDP, a state lacked the push of a slower rank

**Found by.** An independent, model-run check of the clients.

**Symptom.** With DDP around the local layers, `state_dict()` after `step()` lacked another rank's push if a write preceded the step, or if the
model had two optimizers. The servers kept the push.

**Cause.** A write discarded the steps that a read waits for, and the read accepted any one step after the backward pass.

**Fix.** A rank counts the optimizer steps that it shares with each other rank, and waits up to the last one with a gradient. The first version waited for all, and so timed out if a rank omitted a last step without a gradient. A write exchanges the ranks' steps, because in a job it takes one.

**Limit.** A rank's own `client.push` between the backward pass and its step still counts as that step.

**Cost.** If a rank omits the step of an earlier optimizer, the read now times out; it cannot be told from a slow rank. The last barrier of a collective write is an all-gather.

**Test.** `test_state_has_all_pushes_after_a_write_or_a_second_optimizer`.
