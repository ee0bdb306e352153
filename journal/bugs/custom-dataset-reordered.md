# A restart skipped the wrong batches of a reordered custom dataset

- **Found by** an independent, model-run check of the documented limits.
- **Symptom.** A `Dataset` that lists a directory, or shuffles itself without a seed, had another order at the restart. Some samples were trained twice, and others never.
- **Cause.** A job reads no item of a custom dataset, because that may be random, or open a file before the workers fork.
- **Fix.** For each attribute that is a list, tuple, array, tensor or pandas object with an entry per item, the record has two checksums of the entries' first values: sorted, and in order. A restart raises if only the second differs.
- **Test.** `test_custom_dataset_in_another_order_is_refused`, whose dataset also draws new negative samples in each run.
- **Cost.** One pass over those attributes, which takes 0.7 to 1.5 s per million entries of a list. The first version made it in every epoch; it is now repeated only if a sample of 32 entries has changed.
  Datasets of over 2,097,152 items, arrays of over 256 MiB and attributes with few distinct values are not compared.
- **Still open.** An order that no such attribute has, and another unseeded split. `test_custom_dataset_in_another_order_is_trained_once_or_refused` is the expected failure.
- **Rejected, by argument.** Refusing any difference would refuse the restart of every program that samples its negatives per epoch.
