# A server crashed at its start, when a thread ran before its siblings existed

- **Found by** `GeneratedLoopTest` under AddressSanitizer, whose rollbacks restart the servers. About 1 in 100 rollbacks on a busy machine then waited for a third server.
- **Cause.** Each thread began to run when it was constructed. If a manager answered thread 0 at once, that posted the frame to a thread that `threads_` did not have yet.
  Only the sanitizer's build checks the index, so a release build read beyond the container.
- **Fix.** The threads start once all exist, which `post_batch` asserts.
- **Test.** None is deterministic. The same test, repeated in ten processes at once, shows it.
