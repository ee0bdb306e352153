# A follower stopped serving at a version from within a final load

- **Found by** the developer of the final load, by reading.
- **Symptom.** `apply_deltas` and every pull raised until the next version.
- **Cause.** The follower applied the rows first, and only then found that the job had no layers for them.
- **Fix.** It checks a copy of the job's table with the update applied, and otherwise keeps its version, with a warning.
- **Test.** `test_follower_keeps_its_version_while_the_latest_is_from_within_a_final_load`.
- **Cost.** One copy of the job's saved state per update.
