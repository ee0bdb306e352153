# Increments were gathered or saved without their ancestors

**Found by** an independent, model-run check of the backup tools.

**Symptom.** `gather` of an increment copied 4 KB and reported success. An increment was saved and listed as present after its whole ancestor had been replaced.

**Cause.** `gather` ignored the parent, and the catalog's chain ended silently at an unlisted one.

**Fix.** `download_chain` follows the manifests, checks each id, and must end in a whole checkpoint. `gather`, `--parent`, periodic increments, restores and
`checkpoints list` use it. `gather` writes the ancestors to `ancestor-ID/` in its output before the manifest, and a reader looks there first. No manifest changes.

**Tests.** `test_gathered_increment_restores_without_the_originals` and `test_increment_is_refused_once_an_ancestor_is_replaced`.

**Cost.** A server reads each ancestor's manifest before an increment.
