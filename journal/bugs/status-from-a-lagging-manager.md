# `status` answered from a manager that was a map behind

- **Found by** an independent, model-run audit of the tests, which read ten races out of them.
- **Symptom.** `status` right after a command or a failover could show the state before it, and two calls in a row could go backward.
- **Cause.** It printed the first response of a random manager.
- **Fix.** `status`, `upgrade`, `drain` and `remove` ask every manager and take the newest map (`fetch_newest_status`). That replaces a special case of the last two.
  Nodes that poll keep asking one manager, because hundreds may do so at once.
- **Cost.** Four requests instead of one, and about 300 ms while a manager is silent.
- **Test.** `test_status_shows_the_newest_map_of_all_managers`.

The tests with those races now wait for the state that they need. The one of a write-back mount no longer races the product's 3 s: a preloaded library hides the
file from each server's first two reads. Two tests of prompt calls have no wall-clock bound, because the simulator has it.
