# `up` returned before every manager had the map

- **Found by:** a run of the status tests on two overloaded cores.
- **Symptom:** `status` right after `up` listed no range, in one of three runs.
- **Cause:** `up` waited for one manager, and another could answer the next command.
- **Fix:** It waits up to 10 s until all three report a healthy cluster.
- **Cost:** Three more status calls.
- **Test:** tests/cluster/test_status.py: `test_status_describes_a_new_cluster`, under load

The tests with a network namespace per node do not use `up`, and had the same race: `test_elections_in_etcd_start_no_recovery` once read
map version 0 as its baseline. They now take such values from a status that has a map.
