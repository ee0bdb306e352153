# `status` advised a restore although synced files had every push

- **Found by** an independent, model-run check of the core.
- **Symptom.** One of three servers crashed, and later the other two. `status` and the alert's advice led to a restore, which discards pushes.
- **Cause.** After three crashes a range is reported lost until files have returned, because the map does not say whether its members
  had finished their snapshots. Nothing told the operator to try them.
- **Fix.** `status` names those data directories before the steps of a restore, and the manual says to start them first.
- **What remains.** Workers still get `kDataLoss` instead of waiting. Waiting needs a new field in the stored map, or else managers
  that have restarted would decide differently.
- **Test.** `test_status_names_the_directories_that_bring_lost_ranges_back`.
