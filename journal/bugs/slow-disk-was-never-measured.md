# A slow or shared disk was never measured, and a stop lost the model

**Found by** an independent, model-run check of the operator's tools. The case of a single slow disk was a known issue.

**Symptom.** Three servers of `up --grace-period 10` shared a disk of 125 MB/s, and lost a model of 1.67 GB at SIGKILL. A larger model survived.

**Cause.** A server measured its disk only if its first copies would not fit at 60 MB/s, whatever the number of servers on it.

**Fix.** It now assumes 2.4 MB/s, and less with over ten servers on the file system. The probe takes at most a quarter of the free space. While the background save is so far
behind that a stop would need over 90% of the grace period, `status` is not healthy and names the server.

**Tests.** `test_sigkill_before_one_copy_is_written_loses_no_push[False-3-90]`, `test_status_reports_a_background_save_that_is_behind`.

**Cost.** Above 216 MB of replicas at the default grace period, a server writes up to three probes of 0.5 s. Models between the old threshold and the disk's real limit now get a background save,
so their pushes can wait for the disk. Temporary clusters, whose stop discards the model, get none.
