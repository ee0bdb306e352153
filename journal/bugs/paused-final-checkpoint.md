# A paused `down` saved a checkpoint without acknowledged pushes

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** `down` was paused for over 10 s while another checkpoint ran. It then printed "Saved", without the workers'
  last pushes.
- **Cause:** A server remembered only its latest coordinator, so the resumed one's keep-alive started a new task, which was
  cut at the old barrier.
- **Fix:** A connection can start only one task.
- **Cost:** None.
- **Test:** tests/simulation/scenarios/checkpoint_test.cc: `FailsIfItsCoordinatorWasPausedWhileAnotherOneRan`
