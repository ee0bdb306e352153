# `import` accepted duplicate ids and ignored tied weights

- **Found by:** independent, model-run checks of user reports and of the docs.
- **Symptom:** An edited export with duplicate ids lost rows silently. The table of a tied weight's second name stayed
  unchanged.
- **Cause:** The check trusted an export's metadata, and the metadata that names tied weights was not read.
- **Fix:** All ids are checked, in parts of 1 GiB. An alias is assigned to its table, or listed as skipped. An import into an
  existing table still stops partway, with an error, if workers take its memory after the check.
- **Cost:** One more pass over the ids per 134 million rows.
- **Test:** tests/cluster/test_safetensors.py: `test_import_refuses_duplicate_ids_under_the_metadata_of_an_export`,
  `test_import_assigns_a_tied_weight_to_the_tables_of_both_names`
