# An altered learning rate did not reach PyTorch workers

- **Found by:** an independent, model-run check of the documented limits.
- **Symptom:** `alter-table --learning-rate 0.125` succeeded, and steps stayed at 1.0, also after a restart.
- **Cause:** `chainps.torch.Optimizer` sends the rate of each group with every push, because schedulers change it.
- **Fix:** A push also carries the rate that the module declares, and the group's rate divided by that with which the group was created. While the table
  has another rate than the declared one, the session sends the table's rate times that factor. It decides this whenever it sends or resends the push, so the
  first push after the call has the new rate, also among pending ones and in a shared session.
- **Rejected:** Scaling the group's rate by the table's new rate over its old one. With `Optimizer(model, lr=0.5)` on a table with the default 0.01, an
  alteration to 0.1 would have trained at 5. Changing `group["lr"]` in Python is one step late, and most schedulers overwrite it.
- **Cost:** None for an unaltered table. A new program on an altered table gets the altered rate, with a warning, until its module declares that rate.
- **Test:** tests/python/test_torch_altered_rate.py
