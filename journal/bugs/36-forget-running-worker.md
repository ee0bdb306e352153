# `forget-workers --inactive` reset a running worker

- **Found by:** an independent, model-run check of earlier leads.
- **Symptom:** A worker that resumed after the listing lost its last step. After `down` and `up`, killed workers that had not
  expired were forgotten too.
- **Cause:** The deletion ran a recovery that outbid any ballot. A restore gave every worker the records of a closed one.
- **Fix:** The command deletes the home record under the ballot that it listed, which the range refuses after any later
  connection. The manifest lists the active workers, and a restore gives them a record on every range.
- **Cost:** Manifest format 3. In a checkpoint of an earlier format, all workers count as closed.
- **Test:** tests/api/forget_workers_test.cc; tests/cluster/test_command_outcomes.py:
  `test_killed_worker_does_not_count_as_inactive_after_a_restart`
