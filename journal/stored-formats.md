# Changing a stored format

## Problem

`ClusterMap` was encoded by field order for the wire, etcd and the data directories at once. With a field appended, every
test passed, because each test wrote what it read. A server then dropped a map of the other layout without a word.

## Options

| Option | Cost | Verdict |
|---|---|---|
| A frozen copy of each stored struct per version, with conversions | Eight structs for the map alone, copied for every version | Rejected: the conversions are the code most likely to forget a field |
| Tagged fields (Protocol Buffers, CBOR) | A second codec, because version 1 must stay readable, and a larger map | Rejected |
| Append-only structs that declare their earlier field counts | One line per changed struct | Chosen |

The choice cannot remove or retype a field. A version that needs that gets a frozen struct and a conversion then.

## What guards it

- `stored_layout_test.cc` derives each struct's version 1 layout by reflection, and compares it with a fixed string. An
  appended field without a declared count fails it.
- That test cannot see two fields of one size change places. The directories under `tests/cluster/format_1/` can: 43b1c96 wrote
  them, and the tests compare every table's values after opening them.
- Stored enums have explicit numbers, and `decode_message()` logs a frame that it cannot decode.

The fixture keeps etcd's own files instead of a dump of the records, so that it also covers how managers resume a member. etcd
preallocates 64 MB per log; it opens the log with the trailing zeros cut.
