# The failure of a push reached other calls

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A small push failed for lack of memory behind an oversized one. Another thread's `flush()` raised the error of a blocking push.
- **Cause.** The staged fragments of the oversized push had reserved the memory, and every refusal was final. A failure counted as
  unreported until its waiter had woken up.
- **Fix.** A refusal for memory is final only for a push that was in flight alone; the others are repeated one at a time. A flush skips
  failures that a call waits for.
- **Cost.** One more attempt for a refused push that was pipelined.
- **Tests.** `PushPipelineTest.RepeatsPushesThatCompetedForMemoryOneAtATime`, `StepTest.AFlushDoesNotReportTheFailureOfAnotherThreadsBlockingPush`.
