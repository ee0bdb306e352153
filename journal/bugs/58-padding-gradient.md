# A padding batch was averaged into the step

**Found by.** An independent, model-run check of the PyTorch connector.

**Symptom.** With DistributedDataParallel and an uneven number of batches, the last batch counted several times.

**Cause.** A padding rank skipped its pushes, but still contributed its gradients to the average.

**Fix.** During a padding batch, hooks replace the gradients of server parameters and of wrapped local layers by zeros.

**Cost.** None outside padding batches.

**Tests.** `tests/python/test_torch_distributed.py`: `test_padding_batch_adds_no_gradient`.
