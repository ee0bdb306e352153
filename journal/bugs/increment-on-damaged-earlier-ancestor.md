# A periodic increment built on a damaged earlier ancestor

- **Found by** the developer who added the verification of the parent, by reading.
- **Symptom.** After damage to the whole checkpoint of a chain, up to `checkpoint_increments` further ones were saved, and none could be restored.
- **Cause.** To save reads, only the parent was verified.
- **Fix.** One rule for manual and periodic increments: the servers verify the whole chain first. Damage makes a periodic checkpoint whole.
- **Test.** `test_periodic_checkpoint_on_a_damaged_earlier_ancestor_is_whole`.
- **Cost.** Each periodic increment reads its chain once, divided among the servers. It still writes and stores only the changes.
