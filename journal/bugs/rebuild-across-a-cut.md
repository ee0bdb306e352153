# A crash on the evicted side of a cut stalled training

- **Found by:** an independent, model-run check of replication.
- **Symptom:** Eight servers were cut into halves, and one of the evicted half crashed. Calls then took 8 to 16 s. No value was wrong.
- **First diagnosis, which was too narrow:** A rebuild is planned from the log of a joiner across the cut, and no other rebuild replaces it.
- **Cause:** A simulator scenario showed a cycle of about 1 s, and a call that took 38 s. A chain on the evicted side could drop its crashed member
  only if the survivors were admitted. Admitted, they got joiners across the cut, and were evicted again a link timeout later. The rebuilds were
  only one turn of that cycle.
- **Rejected:** Planning the rebuild again leaves the cycle. Choosing no joiner across a cut needs surveys between all servers, which run only for
  those that wait for admission.
- **Fix:** The survivors stay evicted, and get a new epoch without the failed member, as they already did to drop a joiner on the other side. Two of
  them sync to disk, and one gets a joiner from its own side. One function, `find_surviving_chain`, decides both this and that they need no admission.
- **Tests:** `Partition.TrainingContinuesAfterACrashOnTheEvictedSideOfACut` (40 runs, each call within 5 s), and
  `test_training_continues_after_a_crash_on_the_evicted_side_of_a_cut`. 5,000 random seeds pass, but none of them reaches the new branch.
