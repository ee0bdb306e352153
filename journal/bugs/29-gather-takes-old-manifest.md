# `gather` trusted the manifest of a failed attempt

- **Found by:** an independent, model-run check of the operator's tools.
- **Symptom:** It reported an intact checkpoint as lost. It did the same when its own disk was full, and could not be
  repeated after an interruption.
- **Cause:** It took the first server's manifest, and counted every error against the server's copy.
- **Fix:** It compares the manifests of all servers and takes the newest. It reports local errors as such, and continues in
  its own leftovers, as `export` now does.
- **Cost:** One manifest download per server.
- **Test:** tests/cluster/test_command_outcomes.py: `test_gather_ignores_the_manifest_of_an_earlier_attempt`,
  `test_gather_names_a_full_disk_and_can_be_repeated`
