# `status` named a checkpoint whose files were lost

- **Found by** an independent, model-run check of the checkpoints.
- **Symptom.** It advised a restore that had to fail, and the metric of the checkpoint's age hid the loss.
- **Cause.** It showed the catalog's latest entry.
- **Fix.** Each manager lists the files of that chain. If they are lost, the status has the newest complete checkpoint, and a warning. While a holder may return, it only warns, because the earlier one would discard more pushes.
- **Tests.** `test_status_names_no_checkpoint_whose_files_are_lost`, `test_status_keeps_a_checkpoint_whose_holders_may_return`.
- **Remaining.** It lists files, and does not read them. It cannot judge a restored path, which only the command's machine may have.
- **Cost.** One listing per manager and holder every 4 s, plus 0.1 s per server. In an object store, one per minute.
