# Servers exited with 0 although they had the last copy of a checkpoint

- **Found by** an independent, model-run check of the documented limits.
- **Symptom.** Three servers were replaced, one SIGTERM after another. The last had to hand over the whole checkpoint within its grace period, failed, and reported success.
- **Cause.** A checkpoint of three servers got no further copy when more joined, and the exit code ignored the handover.
- **Fix.** New servers get the fourth copy before `settled` is true. A server whose drain is incomplete compares its files with those of the remaining servers after its save, and exits with 1 if they lack a range.
- **Remaining.** No design moves more bytes than the grace period allows. They then exist only on that disk.
- **Tests.** `test_new_servers_get_a_copy_before_the_cluster_is_settled`, `test_server_does_not_exit_with_success_while_it_has_the_last_copy`.
- **Cost.** The first growth beyond three servers copies each local checkpoint once.
