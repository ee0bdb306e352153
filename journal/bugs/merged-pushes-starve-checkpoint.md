# A slow checkpoint failed amid merged pushes

- **Found by:** an independent, model-run check of the clients, as a lead; reproduced in the simulator.
- **Symptom:** With `merge_pushes`, an attempt whose cut took over a second failed with "has moved, split or merged pushes".
- **Cause:** The cut cannot divide a merged entry, and a barrier suspends merging for only a second.
- **Fix:** The coordinator repeats a barrier every 250 ms until the files are synced.
- **Cost:** Four requests per range and second meanwhile, and no merging.
- **Test:** `Checkpoint.CompletesAmidMergedPushesAlthoughItsCutTakesSeconds`
