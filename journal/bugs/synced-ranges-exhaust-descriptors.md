# Ranges with two servers exhausted the descriptors

- **Found by** an independent, model-run check.
- **Symptom.** With 256 ranges and a limit of 256 descriptors, one crash stalled training.
- **Cause.** Each range of a synced epoch kept its log and its snapshot open.
- **Fix.** A file that is opened while half of the descriptors are in use is closed between its operations. A written file is synced
  first, so that no writeback error is lost.
- **Cost.** None below half of the limit. Above it, an `open` per operation and a sync per appended batch; not measured.
- **Tests.** `test_one_crash_stalls_nothing_with_as_many_ranges_as_descriptors` and `DirectFile.WritesMoreFilesThanTheDescriptorLimit`.
