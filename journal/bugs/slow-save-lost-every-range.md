# A save that outlasted the grace period lost every range

**Found by** an independent, model-run check of the documented limits.

**Symptom.** Four servers of 150 MB on disks of 4 MB/s got SIGTERM, and SIGKILL 30 s later. They had written 480 MB of a 200 MB model, and all
8 ranges were lost: each of the 24 files stood at 20 of 26 MB.

**Cause.** A server wrote all its replicas at once, and one marker at the end had to cover them all.

**Fix.** The process saves in tiers, one copy of every range first, and replaces its marker as files finish. The early save of a drain and the first
snapshots of a synced pair use the same order. See [../partial-saves.md](../partial-saves.md).

**Tests.** `cluster/test_interrupted_save.py`, whose disks block after 40% of the bytes, and `simulation/scenarios/interrupted_save_test.cc`.

**Cost.** None in training. A stop idles for up to 20 ms between two tiers, and writes a marker at most every 500 ms.
