# Compaction copied a damaged value into every later version

**Found by** an independent, model-run reading of the documented limits.

**Symptom.** A value that was damaged in a publisher's output stayed in all later full versions, until the publisher restarted.

**Cause.** Full versions are merged from the earlier files, and safetensors has no checksum.

**Fix.** The publisher remembers a hash of each file that it writes. A compaction compares its inputs with them before it adds its version. After a
mismatch the next version is a full one from the cluster. A follower that loads the damaged file before then still serves it.

**Tests.** `test_compaction_does_not_copy_a_damaged_value`.

**Cost.** Each version is read once from the page cache, and a compaction reads its inputs once more. Not measured at full size.
