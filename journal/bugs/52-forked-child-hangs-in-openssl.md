# A forked child hung on an inherited OpenSSL lock

- **Found by** independent, model-run checks of the clients and of the code.
- **Symptom.** `connect` in a forked child never returned if the parent was in a TLS handshake at the fork.
- **Cause.** OpenSSL has no fork handlers for its locks, so the child inherited one from a thread that it lacks.
- **Fix.** `fork()` waits until no client thread is in a call into OpenSSL that can lock (`ForkBlocker`). That includes the clean-up at
  the end of the I/O thread. Encrypting a record takes no lock. An application's own calls into a shared OpenSSL are not covered.
- **Cost.** A fork waits for one step of each handshake in progress.
- **Test.** `tests/unit/net/fork_blocker_test.cc`.
