# The save on a tmpfs could exceed the server's memory

**Found by** an independent, model-run reading of the code against the documentation of Linux.

**Cause.** The memory limit was bounded by the size of the file system. A tmpfs may be as large as the memory, as a Kubernetes `emptyDir` is, and its files take that memory too.

**Fix.** On a tmpfs, the default disk limit is at most what fits beside the rows in 80% of the machine's or cgroup's memory.

**Test.** `test_rows_and_their_save_on_a_tmpfs_fit_in_memory`. It checks the limit; no test lets the kernel kill a server.

**Cost.** Such a server holds at most 27% of the memory in rows, unless `--disk-limit` says otherwise.
