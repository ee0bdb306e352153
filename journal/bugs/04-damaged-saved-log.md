# A damaged joiner log of a stop rolled a range back

**Found by** an independent, model-run check of recovery.

**Symptom.** After one byte of a saved joiner log was changed, or the file was truncated, a rebuild served old rows.

**Cause.** The log had no final sync marker, so damage looked like the torn end of a file. A missing log looked empty.

**Fix.** The stop marker lists each snapshot and log with its length, under a checksum. The records' chained checksums must be valid
up to that length. Otherwise, or if the marker is corrupt, the rebuild uses another directory. The empty markers of earlier
releases have another name, and are read as before.

**Test.** `OrderlyStop.ADamagedJoinerLogOrStopMarkerIsNotTakenForFewerEntries`.
