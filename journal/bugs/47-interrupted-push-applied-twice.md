# Ctrl-C at the end of a push bypassed the retry guard

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A Python push raised `KeyboardInterrupt`, a retry without a step was accepted, and the gradient was applied twice.
- **Cause.** The client checked for signals only after each full 50 ms of waiting. If the push ended sooner, Python raised the
  exception in place of the result, and nothing marked the push. `push_async` and `Future.result` had the same window.
- **Fix.** A later check in C++ would only narrow the window. Each native push now stores its future in a receipt, and Python
  marks the push as timed out when any other exception than the call's own leaves it (`_interrupts.py`).
- **Cost.** One small object per push.
- **Tests.** `tests/python/test_interrupts_and_exits.py`, `tests/unit/client/step_model_test.cc`.
