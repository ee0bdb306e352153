# `clamp_` overwrote another worker's simultaneous push

- **Found by** an independent, model-run check of the PyTorch modules.
- **Symptom.** A weight of 1 was clamped to 0.5 while another worker subtracted 5. The result was 0.5, instead of -4 or -4.5.
- **Cause.** The edit assigned the values that it had computed.
- **Fix.** The section kind `kClamp` (protocol version 5) sends a bound for each changed element, which the servers apply to the current value. Until `upgrade --finalize` it is sent as the former assignment. Other pointwise functions raise once another worker has pushed since this one's first step. A compare-and-swap would never succeed on a busy `Dense`, and sending the difference would subtract the excess once per worker.
- **Tests.** `tests/python/test_torch_concurrent_edits.py`, `TransformTest.ClampsOnlyAValueBeyondItsBound`.
- **Cost.** A server clamps one row at a time. Another function takes three listings. It can still erase the very first push of another worker, if that arrives between the listings and the write.
