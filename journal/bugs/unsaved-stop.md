# A stop on a full disk and two crashes lost a range

**Found by** a simulator sweep, and repeated on real processes.

**Symptom.** A server that could not save its replicas exited. The other two members then crashed, and the range was reported lost.

**Cause.** The server exited as soon as each of its ranges had another member. Until the repair ends, or the members of a synced
epoch have snapshots, a rebuild replays their logs on the stopped server's replica.

**Fix.** It exits unsaved only if no range names it, apart from those whose two members report snapshots of the current epoch. It
trusts no map that is older than its own.

**Cost.** If the other servers cannot write either, or only one is left, the stop waits for disk space or SIGKILL.

**Test.** `test_stop_on_a_full_disk_and_two_crashes_lose_no_push`. In `test_only_a_server_with_the_last_copy_waits_for_a_full_disk`, the
disk of the last server now fills after the first has exited, because that exit was this bug.
