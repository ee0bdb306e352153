# A removed server rejoined

**Found by** an independent, model-run check of earlier leads.

**Symptom.** A hung server was removed and replaced under the same name. After a restart of the managers it resumed, and was admitted.

**Cause.** The replacement deleted its record from the map, so only the managers' memory knew of the removal.

**Fix.** The map keeps the ids of the last 256 removed servers whose records it has deleted, at 8 bytes each.

**Test.** `ForkedHistory.ARemovedServerStaysOutAfterItsRecordIsDeletedAndTheManagersRestart`.
