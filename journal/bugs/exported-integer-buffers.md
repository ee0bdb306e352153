# An exported `Dense` with an integer buffer did not load into PyTorch

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** `load_state_dict` refused `num_batches_tracked`, which had the shape (4,).
- **Cause:** The servers store an integer as four 16-bit words in float32, and nothing told `export` so.
- **Fix:** `Dense` creates such a tensor with a reserved initializer, which yields zeros. `export` joins its words into int64, and
  `import` divides them again. A tensor of an earlier release lacks the mark, so only `num_batches_tracked` is recognized, by name.
- **Cost:** The format of that entry changes. Earlier exports still import.
- **Test:** tests/cluster/test_safetensors.py: `test_exported_integer_buffers_load_into_torch_and_import_again`,
  `test_batch_counter_of_an_earlier_release_is_exported_as_an_integer`
