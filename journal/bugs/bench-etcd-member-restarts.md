# `up` restarted an etcd member that the bench had killed

- **Found by:** a run of the cluster tests on an overloaded machine.
- **Symptom:** `test_head_crashes_with_the_etcd_leader_and_a_manager` found three running members if its check came 2 s after the kill.
  A `kill` of `etcd_leader`, or a longer `restart`, lasted only 2 s in a cluster from `chainps up`.
- **Cause:** `up` restarts an ended member unless a marker exists, which only `chainps local` wrote.
- **Fix:** The bench writes the marker too.
- **Cost:** None.
- **Test:** That test now checks after 3 s, and fails without the fix.
