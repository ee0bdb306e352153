# `up` misjudged two interrupted commands

An independent, model-run check of the control plane found both. The tests are in tests/cluster/test_local_recovery.py.

| | After an interrupted `restore` | Right after a foreground `up` was killed |
|---|---|---|
| Symptom | `up` printed "serving" for an empty cluster that refused workers. | `up` said that a cluster was already running. |
| Cause | It checked only the health of the ranges. | The parent-death signal had not ended the nodes yet. |
| Fix | A recovery waits while a restore loads rows. After 10 s without progress it fails, and prints the `up --restore` command. | If the launcher is dead, `up` waits up to 2 s for the nodes to exit. |
| Cost | One read of etcd | The refusal beside a cluster that has outlived its launcher takes 2 s. |
| Test | `test_up_after_an_interrupted_restore_prints_the_command_that_repeats_it` | `test_up_can_be_repeated_at_once_after_its_launcher_was_killed` |
