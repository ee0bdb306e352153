# Ctrl-C at the end of `up` could kill the cluster without a checkpoint

- **Found by:** an independent, model-run check of the clients.
- **Symptom:** A signal just after `up` had restored a saved model killed the launcher and its nodes. Later `up` commands reported lost pushes.
- **Cause:** The restore starts the thread that fills the buffer arena, before `up` blocks the termination signals. That thread can run for over 140 ms,
  and the kernel delivered the signal to it.
- **Fix:** The thread starts with all signals blocked.
- **Cost:** None.
- **Test:** `BufferDeathTest.ArenaThreadReceivesNoSignal`
- **Related:** A review found the same mistake in the thread of a DNS query. `ScopedSignalBlock` now covers both, the log thread and the parent
  thread of each child. Its test is `CachedNameTest.OnlyTheQueryThreadBlocksSignals`.
