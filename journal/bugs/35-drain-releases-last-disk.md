# `drain` and `remove` released a range's only disk

- **Found by:** an independent, model-run check of earlier leads.
- **Symptom:** A restarted server was "safe to stop" although a range waited for the files in its data directory.
- **Cause:** The map names the earlier process, and both commands counted ranges by server id.
- **Fix:** They count the ranges of every process whose files the server has inherited.
- **Cost:** None.
- **Test:** tests/unit/membership/decision/resize_test.cc: `ARestartedServerIsNeededForTheFilesOfItsPredecessor`
