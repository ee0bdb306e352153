# Changes of a full catalog exhausted etcd's memory

- **Found by** an independent, model-run check of the assumptions about outside systems.
- **Symptom.** Each member passed 2 GiB after 2,100 changes.
- **Cause.** Each change sent the record of up to 256 KiB twice, and etcd keeps 5,000 entries beyond its last snapshot.
- **Fix.** Above 16 KiB, the entries move to a base record in the same transaction, and the catalog's record refers to runs of them. A change sends at most 32 KiB, unless it writes a new base.
- **Rejected.** etcd 3.4 has no option for those 5,000 entries. A comparison of revisions only halves the size. A separate key for the heartbeat leaves the other changes.
- **Tests.** `test_change_of_a_large_catalog_writes_little_to_etcd`, `CatalogRecord.*`.
- **Cost.** It begins after `upgrade --finalize`, because 0.4.0 cannot read such a record.
- **Found in the fix** by an independent, model-run check of it. The start of a copied local cluster still edited the record alone, so the copy expired the original's checkpoints in the base. `test_copy_removes_no_checkpoint_that_it_shares_with_the_original` covers that now.
