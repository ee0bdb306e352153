# A former replica leaves no memory for the rejoin

- **Symptom:** With disk durability, a server returns from a pause too late for a catch-up. Its former replicas leave no memory for a new copy, so
  its ranges keep two replicas until it is restarted.
- **Cause:** With disk durability, a range forgets no former member before it has three members.
- **Attempt, not kept:** The range forgot a former member that became its joiner with little memory, beside two available members. The test passed in one
  run. But the server then drops its files as well, and a range without a former member keeps no joiner log. Until the copy ends, the range would have two
  disks instead of three, and nothing for `--accept-data-loss` if both fail.
- **Not tried:** Releasing only the memory. A rebuild would then have to read the files of a running process.
- **Fix:** The server starts again within its process, as after a restore, once it has been blocked for 1.5 s and each of its ranges has two other
  members. To the cluster that is a crash, which keeps the files. The new server holds no former replica, so the restart cannot repeat.
- **Replaced** by [unloading the replica](former-replicas-block-repair.md).
- **Test:** `test_paused_server_with_two_large_ranges_rejoins_them`.
