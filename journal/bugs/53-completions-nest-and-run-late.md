# Completions overflowed the stack, or ran after their future was ready

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A chain of pushes from completions ended in SIGSEGV once the session had ended. The completion of a repeated push ran
  after `wait()` had returned.
- **Cause.** The I/O thread ran its own tasks recursively. A repeat shared the future of its original, which was ready already.
- **Fix.** The outermost call runs all tasks. A repeat with a completion has a future of its own.
- **Tests.** `StepTest.CompletionsThatPushAfterTheSessionHasEndedDoNotNest`, `StepTest.TheFutureOfARepeatIsNotReadyBeforeItsCompletionHasRun`.
