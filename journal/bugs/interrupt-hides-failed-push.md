# An interrupt hid the failure of a push

- **Found by** an independent, model-run check of the clients.
- **Symptom.** After a SIGINT in the last 50 ms of a failing `flush()` or `sync()`, the repeated call and `close()` succeeded, although the push was not applied.
- **Cause.** The flush had marked the failure as reported, and `KeyboardInterrupt` replaced its error.
- **Fix.** A flush records the pushes that it reports. If an interrupt ends its wait or replaces its error, they count as unreported again.
- **Cost.** None.
- **Test.** `test_failed_push_is_reported_after_an_interrupt_has_replaced_its_error`.
