# Pulls that fill a tail's interface starved a repair

- **Found by** an independent, model-run check of the limits. 0.4.0 has it too.
- **Symptom.** After one crash, with 40 workers that only pull on links of 400 Mbit/s, a copy ran at 63 KB/s, and had not ended after 150 s.
- **Cause.** The replies lengthen the round trip, so the window shrinks to its minimum. That was a share of the chain link, on which a pull is only its ids. Only a sole member's copy had a share of the interface.
- **Fix.** Every repair has that share, once it has fallen below half of it ([design](../copy-rate.md#one-share-for-all-repairs)).
- **Tests.** `InterfaceShareTest.*`, `CopyWindow.StarvedRepairsKeepAShareOfTheInterface`, and the large `test_pulls_do_not_starve_a_repair`.
- **Result.** The same repair took 24, 22 and 24 s.
- **Cost.** Such workers lose up to a fifth of a server's bandwidth during the repair.
