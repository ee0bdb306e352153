# Two preemptions made a run with disk durability unopenable

**Found by** an independent, model-run check of `chainps run`.

**Symptom.** After a preemption, and a second one just after the next servers' admission, every attempt failed with "the servers' files lack the model".
The files were intact.

**Cause.** A manager that hears less than half of the available servers believes that it is cut off, and evicts none. The map listed two sets of ended
servers beside the live one.

**Fix.** A server counts as heard if a later process on its data directory is heard.

**Tests.** `ServersWhoseSuccessorsAreHeardDoNotMakeTheManagerSeemCutOff` in `failure_detector_test.cc`, and `cluster/test_run_interruptions.py`.

**Cost.** An index of the directories in each tick in which most servers are silent.
