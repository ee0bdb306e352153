# No checksum covered a record file's format version

**Found by** the checkpoint fuzzer.

**Symptom.** One flipped bit turned version 3 into 2 or 1, and the file passed its checksums. A manifest or a server's configuration
was then decoded with an earlier layout, and only the decoder's length checks could refuse it.

**Fix.** From version 3 on, the version is the seed of the first checksum. Versions 1 and 2 keep the seed 0, and differ in two bits.

**Test.** `RecordFile.EveryFlippedBitIsDetected`. The fuzzer flips the lowest bit of any byte again.
