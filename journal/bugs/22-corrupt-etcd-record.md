# One flipped bit in one etcd member blocked recovery

**Found by** an independent, model-run check of recovery.

**Symptom.** After a power loss the managers reported a corrupt map forever, although two members were intact.

**Cause.** Neither etcd's database nor the records had a checksum, so a manager never asked another member.

**Fix.** Each value has a checksum, and a mismatch makes the call move to the next member. Every 10 s a manager reads all values of its
own member, and has it rejoin without its data if one is corrupt and another member is intact.

At first the checksum omitted the key, so a member with a corrupt key kept a record under another name for good. A corruption of the key
prefix or of etcd's own fields remains unnoticed by the checksum.

**Cost.** 12 bytes per value. A value of 0.2.0 has no checksum until it is next written.

**Tests.** `test_etcd_members.py::test_member_with_a_corrupt_record_is_skipped_and_replaced` and `…_with_a_corrupt_key_is_replaced`.
