# `up` recovered with the executable of the first start

- **Found by:** an independent, model-run check of compatibility.
- **Symptom:** A crashed cluster did not open after a reinstallation, or with a newer release at another path.
- **Cause:** The recorded commands were run as they were.
- **Fix:** A recovery uses the running executable. A restart of one node does so if the recorded one is gone.
- **Cost:** None.
- **Test:** tests/cluster/test_local_model.py: `test_up_recovers_with_its_own_executable`
