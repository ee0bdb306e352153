# `restore` trusted the chains of a map that was rolled back

- **Found by** an independent, model-run check of the control plane, as a gap in [this fix](restore-after-etcd-wipe.md).
- **Symptom.** One of three servers crashed, the other two were cut off with a worker, and etcd was rolled back to the checkpoint's map.
  `restore` proceeded while those two acknowledged pushes.
- **Cause.** The old map had the crashed server in every chain, and the exit of one member counted as the end of a range.
- **Fix.** Every server of the map must have exited if the map has a fence, or no manager has confirmed etcd's current term.
- **Cost.** A plain restart of most etcd members looks like old images of their disks. If a server's machine is off then, `restore` needs
  `--assume-stopped`. `test_restore_proceeds_if_one_member_of_each_range_has_exited` relied on such a restart, and now keeps etcd running.
- **Test.** `test_restore_into_a_rolled_back_etcd_needs_the_exit_of_every_server`.

A second independent check found that a stop or crash recorded in such a map was still trusted, although the server had restarted since.
Now only a refused connection or a removal counts there (`test_restore_into_a_rolled_back_etcd_trusts_no_recorded_stop`).
