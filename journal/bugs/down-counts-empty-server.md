# `down` exits with 0 although only an empty server has saved (open)

- **Found by:** an independent, model-run check of the control plane and tools.
- **Symptom:** All three servers crash, and one restarts and is stopped. `down` warns that the next `up` may report a loss, but exits with 0.
- **Cause:** It counts stop markers, without checking that their files cover the ranges. No fix was attempted.
- **Test:** the expected failure `test_down_reports_a_loss_if_only_a_restarted_empty_server_has_stopped`
