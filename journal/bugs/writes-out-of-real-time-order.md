# An assignment or deletion took effect out of real-time order

- **Found by:** two independent, model-run checks: one of the core with a history of its own, and one of the documented limits.
- **Symptom:** Without a fault, an `assign` that had returned erased another worker's later, flushed push in 199 of 200 trials. A push that had
  been acknowledged before `delete_rows` recreated the row in 173 of 200. Behind a frozen writer the window was 5 s.
- **Cause:** Every push was acknowledged when it was staged, and applied at its commit, a millisecond later or after a recovery. Gradients commute
  well enough for that, and overwrites do not. Each checker had one writer per overwritten row.
- **Fix:** [Ordered writes](../write-order.md), in the session, so every client has them.
- **Cost:** Three round trips for such a write instead of one; the figures are in that entry.
- **Test:** tests/unit/session/write_order_test.cc, tests/python/test_write_order.py, and the simulator's `write_order.cc` with the seeded bugs
  `write_skips_barrier` and `write_completes_when_staged`.
