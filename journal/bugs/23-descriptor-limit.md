# A manager without a free descriptor aborted

- **Found by:** an independent, model-run review.
- **Symptom:** With a hard limit of 256 descriptors, a periodic checkpoint aborted a manager and its etcd member.
- **Cause:** The thread of `supervise_process` caught only `Error`, but libraries report `EMFILE` as `std::system_error`.
  Its final stop of the child, which opens `/proc/PID/stat`, was outside any handler.
- **Fix:** That thread and the polling threads catch every exception ([as for a task limit](06-thread-limit.md)), now also
  in the final stop. `is_running` throws on `EMFILE`, and so never reports a live process as exited.
- **Cost:** If the final stop fails, the etcd member runs until the manager's exit sends it the parent-death signal.
- **Test:** tests/unit/os/supervisor_test.cc
