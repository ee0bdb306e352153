# A returning server acknowledged pushes after the final checkpoint

- **Found by:** an independent, model-run check of this release's fixes.
- **Symptom:** `down` resumed an evicted server, which became a head before the nodes were killed. "Saved" lacked the pushes
  that it acknowledged.
- **Cause:** Only the servers that took part in the checkpoint excluded workers.
- **Fix:** From the seal of a final checkpoint, its servers ignore any map with another member, and they refuse the seal if
  they already have one.
- **Cost:** None.
- **Test:** tests/api/checkpoint_test.cc: `AServerThatReturnsAfterwardsAcknowledgesNoPush`
