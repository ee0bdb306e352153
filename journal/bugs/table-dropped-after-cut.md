# A checkpoint omitted a table that was dropped after its cut

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** A worker copied a table into another and dropped it. The checkpoint had the earlier last step, and the rows in
  neither table.
- **Cause:** The table list was taken after the cut.
- **Fix:** The attempt starts again if a range has dropped a table between the end of the scan and the end of its file. A
  table in the files replaces one that has taken its name since.
- **Cost:** A drop in that short period repeats the scan.
- **Test:** tests/simulation/scenarios/checkpoint_test.cc: `FailsIfATableIsDroppedAfterItsCut`
