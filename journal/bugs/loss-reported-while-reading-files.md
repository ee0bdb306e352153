# `up` reported a loss while the servers were reading their files

**Found by** an independent, model-run check of the core.

**Symptom.** One of three servers crashed, and later the other two. Every `up` then said that the model was lost and advised
`down --discard`, although the synced files held every push.

**Cause.** The map keeps a range lost until the returned files have been read. `up` gave up as soon as the servers had registered,
and `status` advised a restore meanwhile.

**Fix.** A manager's status does not show a range as lost while its files are being read, or once they permit a rebuild. `up` counts only
the servers that the manager hears. Clients follow the map, and get `kDataLoss` until the files have been read.

**Test.** `test_up_waits_for_the_synced_files_of_ranges_that_were_reported_lost`.
