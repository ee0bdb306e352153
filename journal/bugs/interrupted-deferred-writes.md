# Deferred writes ignored a flush's timeout, and were lost with its interruption

**Found by** an independent, model-run check of the clients.

**Symptoms.** `flush(timeout=...)` waited for the client's timeout. After Ctrl-C in a flush, the next flush did not send the write.

**Causes.** A deferred write is several calls without a timeout, and it left the pending set before it was sent.

**Fix.** Those calls share the deadline of `flush`, `sync` or `close`. An interrupted assignment, which is safe to repeat, stays pending.

**Tests.** `python/test_torch_deferred_writes.py`.
