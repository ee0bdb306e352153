# An initialization through a state's entries erases the rows at a restart

- **Found by** an independent, model-run check of the clients.
- **Symptom.** With `nn.init` of `model.state_dict().values()` and a loop over `range(client.last_step, N)`, a restart kept 10 of 50 steps. The bug is **open**.
- **Cause.** The write is a deferred load, which invalidates `last_step` only after the program has read it.
- **Failed attempt.** `last_step` first published such writes. The first restart then raised, but only after erasing the rows. The next found them equal to its entry,
  raised nothing, and ended with 1 of 5 steps. The property could also block.
- **Rejected without a run.** Refusing the load after a read of `last_step` would stop a program that tests `last_step` before an in-place `torch.distributed.checkpoint.load`.
- **Test.** `test_restart_keeps_or_reports_rows_that_it_initializes_through_a_state` is an expected failure.
