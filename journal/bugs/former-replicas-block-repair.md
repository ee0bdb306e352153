# Former replicas in memory leave ranges with one member

- **Found by:** an independent, model-run check of the core, first in a run of random faults.
- **Symptom:** With disk durability and rows at 90% of the limit, two neighbours return from a pause of 8 s. Their ranges keep one or two members for good, and copies are abandoned and begun again.
- **Cause:** A range keeps its former members until it has three members, and they kept their replicas in memory, so no copy fitted. The [earlier fix](former-replica-blocks-rejoin.md) restarted such a server,
  but only if each of its ranges had two other members and no joiner. A sole member's range has neither.
- **Rejected:** Permitting more restarts. The only two members of a range can both be blocked, so they would need an order, and each restart is a failover.
- **Fix:** A server that is over half full unloads a former replica once it has been available for 0.5 s without catching up, and keeps its files. A member syncs each entry before it is acknowledged,
  so those files are as good for a rebuild, which loads them and fails if they end early. The restart is deleted. This also puts the rule into the simulator, which never ran the restart.
- **Tests:** `FormerReplica.*`. The script that showed the bug has three members in each range after 1 s, instead of never. With the rule forced on for every former replica, 4,000 seeds passed,
  of which 232 unloaded a replica and 41 rebuilt a range from one.
- **Cost:** If the remaining members then fail during the copy, the rebuild reads the disk instead of memory.
