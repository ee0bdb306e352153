# Servers aborted when they could not start a thread

Found by an independent, model-run review. Under a task limit, a stop or a periodic checkpoint aborted all servers at once.

**Cause.** `FileJobPool` starts threads on demand, and let `std::system_error` escape. The prefault threads, the thread that
creates the buffer arena, the supervisor of etcd and the polling threads had the same flaw.

**Fix.** A thread that starts after the process's start is optional. The existing threads take its work, and a pool without
any runs the job on its caller. The supervisor and the polling threads log any exception and try again.

Starting each pool's first thread with the server was tried first. It adds two threads per event loop, so a server that ran under a
tight limit no longer started.

**Cost.** None without a limit. Under one, an event loop may wait for the disk.

**Tests.** `FileJobPool.RunsEveryJobIfNoThreadCanStart` and `PagePoolTest.PrefaultsAHintIfNoThreadCanStart`.
