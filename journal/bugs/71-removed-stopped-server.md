# Removing a stopped server disabled two detectors

Found by an independent, model-run check of the core. After `chainps remove` of a stopped server, a broken link stalled training
for as long as it lasted.

**Cause.** The detector reported the stop as a failure until the map had the state `stopped`, which a removed server never gets.
Broken links and stalls are examined only while no other failure is pending.

**Fix.** The stop of a removed server is no failure. The other sources were read for the same mistake: each reports only servers
whose state the next map changes. It costs nothing.

**Test.** `FailureDetectorTest.ARemovedServerThatHadStoppedHidesNoBrokenLink`.
