# A refused push with atomicity "range" left replicas different after a split

- **Found by:** an independent, model-run check of the core.
- **Symptom:** With `max_gradient_norm` and a new server, `verify` failed for good, and a failover changed 17 to 32 of 256 rows.
- **Cause:** One row's norm refuses the whole fragment. A member that still retained the entry divided it at the split, and applied the part without that row.
  Staged fragments differ in the same way, but the recovery that follows a refusal drops them.
- **Fix:** The head checks a fragment that is applied on arrival before it logs it. The rules of applying are unchanged, so builds can be mixed.
- **Cost:** With that atomicity, the head checks the sections twice.
- **Test:** `Split.NoMemberAppliesAPartOfARefusedFragment` in the simulator.
