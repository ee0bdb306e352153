# An interrupted drop left a half-dropped table

- **Found by** an independent, model-run check of earlier leads.
- **Symptom.** After a worker died in `drop_table`, `create_table` returned the old table. Some ranges refused its pushes, and
  checkpoints omitted the others.
- **Cause.** The client dropped the rows first and released the name last, and nobody finished for it.
- **Fix.** The catalog records the drop first. Each manager also sends every drop of the catalog to every range (`DropCompleter`).
- **Cost.** Three more requests per range for each drop, which a restarted manager repeats in the background.
- **Tests.** `tests/simulation/scenarios/catalog_test.cc`, `tests/unit/membership/catalog/drop_completer_test.cc`.
