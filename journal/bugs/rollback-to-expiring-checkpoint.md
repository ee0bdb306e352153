# A rollback discarded the model for a checkpoint that was being deleted

**Found by** an independent, model-run check of the backup tools.

**Symptom.** A rollback to the oldest checkpoint, while a periodic one ended, printed "The checkpoint is intact". Then both it and the live model were gone.

**Cause.** The removal read the restore's request once, before it began, and the restore only checked that the files still existed.

**Fix.** A restore enters a hold in the catalog before it verifies, and is refused if the catalog has already expired that directory. One
compare-and-swap thus decides. See [the design](../checkpoint-ownership.md).

**Tests.** `test_rollback_refuses_a_checkpoint_whose_removal_has_begun`, `test_checkpoint_does_not_expire_during_its_verification` and `unit/checkpoint/catalog_test.cc`.

**Cost.** Two etcd writes per restore. The hold of a killed command lasts a day. A cluster does not know of another cluster's restore, so pin the checkpoint for that.
