# `import` accepted duplicate ids and ignored tied weights

- **Found by:** independent, model-run checks of user reports and of the docs.
- **Symptom:** An edited export with duplicate ids lost rows silently. The table of a tied weight's second name stayed
  unchanged.
- **Cause:** The check trusted an export's metadata, and the metadata that names tied weights was not read.
- **Fix:** All ids are checked, in parts of 1 GiB. An alias is assigned to its table, or listed as skipped.
- **Memory:** An import into an existing table also stopped partway if workers took its memory after the check. Up to 16 MiB of
  existing tables are now assigned in one atomic push. The rows of larger ones are first created by an identity transform, so
  that no later push needs memory. Rows cannot be deleted: those of a failed import stay, with their initial values.
- **Cost:** One more pass over the ids per 134 million rows. A large existing table is sent three times its bytes.
- **Test:** tests/cluster/test_safetensors.py: `test_import_refuses_duplicate_ids_under_the_metadata_of_an_export`,
  `test_import_assigns_a_tied_weight_to_the_tables_of_both_names`; tests/cluster/test_import_memory.py
