# A drain outlasted the grace period, and `/ready` let the update continue

**Finder.** An independent, model-run check of replication.

**Symptom.** Three servers and a spare with memory durability, whose replicas took 100 s to copy. Two servers were updated as
docs/stopping.md describes (SIGTERM, SIGKILL after 30 s, start, wait for `/ready`). A crash of the third then lost 9 of 10 ranges.

**Causes.** A drain that made progress had no timeout, so the SIGKILL came before the save. `/ready` considered only the server's own
ranges, and a restarted server whose tokens a spare has taken has none.

**Fix.**

- A drain on a signal ends after 10 s, or after `--drain-timeout`. The systemd unit, which never sends SIGKILL, passes 0 for no limit.
- `/ready` answers 503 while a copy runs for a range that lists an earlier process of the server, and on a spare while any repair copies.
  A range without a joiner or an available member does not count: it may wait for servers that a scheduler starts only afterwards.

**Rejected.** An unconditional default of 10 s. An operator with a long grace period who retires three servers in turn would stop all
members of a range before its first copy ends, and lose it with their directories, without any fault. So the default does not apply if a range
of the server already has a stopped server that has not been restarted. That case is a known issue, which an explicit `--drain-timeout` avoids.
Nor does it apply with disk durability, where a SIGKILL leaves the replicas on disk.

**Tests.** `tests/cluster/test_slow_drain.py` and `ServerReadinessTest`.

**Cost.** A longer grace period alone no longer lets a long drain finish. Its ranges have two members until the repair ends, and their running copies restart.
Overlapping SIGTERMs to all members of a large range make it wait for their directories. A spare is not ready during a repair.

**Regression.** A second check sent SIGTERM to three of six servers, 2 s apart. Each gave up after 10 s, just before the copies ended, so their common
ranges stopped. The default now applies only while each range has another serving member. The older timeout for the last copies still ends such a drain.

**Open.** Two simultaneous drains that would fit into the grace period time out too, so one crash then stalls their ranges until they return. Without
the timeout, a longer drain would end in two crashes. `/ready` still ignores a range that nobody can copy: waiting would block an update that adds memory.
