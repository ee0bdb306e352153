# A restart skipped the wrong batches of a reordered custom dataset

- **Found by** an independent, model-run check of the documented limits.
- **Symptom.** A `Dataset` that lists a directory, or shuffles itself without a seed, had another order at the restart. Some samples were trained twice, and others never.
- **Cause.** A job reads no item of a custom dataset, because that may be random, or open a file before the workers fork.
- **Fix.** For each attribute that is a list, tuple, array, tensor or pandas object with an entry per item, the record has two checksums of the entries' first values: sorted, and in order. A restart raises if only the second differs.
- **Test.** `test_custom_dataset_in_another_order_is_refused`, whose dataset also draws new negative samples in each run.
- **Cost.** One pass over those attributes per epoch. Datasets of over 4,194,304 items are not compared.
- **Still open.** An order that no such attribute has, and another unseeded split. `test_custom_dataset_in_another_order_is_trained_once_or_refused` is the expected failure.
- **Rejected, by argument.** Refusing any difference would refuse the restart of every program that samples its negatives per epoch.
